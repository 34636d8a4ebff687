//! `scripts/release`, given the binary that the tests have built. Nothing here changes the machine that it runs on.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::unistd::geteuid;
use tempfile::TempDir;

use crate::install::donor::{Donor, succeed};
use crate::support::fleet::Fleet;

const BINARY: &str = env!("CARGO_BIN_EXE_torc");

struct Release(TempDir);

impl Release {
    fn build() -> Self {
        let folder = TempDir::new().unwrap();
        let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/release"));
        succeed(script.arg(folder.path()).env("TORC", BINARY).env("DPKG_DEB_COMPRESSOR_TYPE", "none"));
        succeed(Command::new("sha256sum").args(["--check", "SHA256SUMS"]).current_dir(&folder));
        Self(folder)
    }

    fn file(&self, extension: &str) -> PathBuf {
        let mut files = fs::read_dir(&self.0).unwrap().map(|entry| entry.unwrap().path());
        files.find(|file| file.extension().is_some_and(|its| its == extension)).unwrap()
    }
}

/// A dpkg that treats `root` as the whole machine.
fn dpkg_under(root: &Path) -> Command {
    let mut dpkg = Command::new("dpkg");
    dpkg.arg("--root")
        .arg(root)
        .args(["--log=/dev/null", "--force-not-root,script-chrootless,depends,bad-path"]);
    dpkg
}

#[tokio::test]
async fn a_node_from_the_package_takes_over_data() {
    let release = Release::build();
    let machine = TempDir::new().unwrap();
    let root = machine.path();
    fs::create_dir_all(root.join("var/lib/dpkg")).unwrap();
    assert!(succeed(dpkg_under(root).arg("--install").arg(release.file("deb"))).contains("torc join"));

    let installed = root.join("usr/bin/torc");
    assert!(!succeed(Command::new("readelf").arg("--sections").arg(&installed)).contains(".symtab"));
    for (file, text) in [
        ("lib/systemd/system/torc.service", "RestartPreventExitStatus=3"),
        ("lib/systemd/system/torc-gateway.service", "torc gateway --config /etc/torc/gateway.toml"),
        ("etc/needrestart/conf.d/torc.conf", "override_rc"),
        ("usr/share/torc/torc.toml", "max-data-gib"),
        ("usr/share/torc/grafana.json", "panels"),
        ("usr/share/bash-completion/completions/torc", "--advertise"),
        ("usr/share/zsh/vendor-completions/_torc", "--advertise"),
        ("usr/share/fish/vendor_completions.d/torc.fish", "advertise"),
        ("usr/share/man/man1/torc.1.gz", "join"),
        ("usr/share/man/man1/torc-join.1.gz", "advertise"),
        ("usr/share/doc/torc/third-party-notices.gz", "rocksdb/LICENSE.Apache"),
    ] {
        assert!(succeed(Command::new("zcat").arg("--force").arg(root.join(file))).contains(text), "{file}");
    }

    let local = root.join("usr/local");
    fs::create_dir(&local).unwrap();
    succeed(
        Command::new("tar")
            .arg("-xf")
            .arg(release.file("gz"))
            .arg("--strip-components=1")
            .current_dir(&local),
    );
    succeed(Command::new("cmp").arg(&installed).arg(local.join("bin/torc")));
    assert!(local.join("lib/systemd/system/torc.service").exists());

    let mut fleet = Fleet::found_with_tls(5).await;
    let mut donor = Donor::invited_to(&fleet);
    let home = root.join("var/lib/torc");
    succeed(
        Command::new(&installed)
            .arg("join")
            .arg(&donor.invitation)
            .args(donor.addresses())
            .arg("--dir")
            .arg(&home),
    );
    donor.start(Command::new(&installed).args(["node", "--config"]).arg(home.join("torc.toml")));
    let listed = donor.take_over_data(&mut fleet).await;
    assert_eq!(listed["site"], "north");
    assert_eq!(listed["host"], "alice");

    drop(donor);
    let of_gateway = root.join("var/lib/torc-gateway");
    std::fs::create_dir_all(&of_gateway).unwrap();
    succeed(dpkg_under(root).args(["--purge", "torc"]));
    assert!(!installed.exists() && !of_gateway.exists());
    assert!(home.join("data/FORMAT").exists(), "purging must keep the data");
}

/// What a donor types, as root on a machine without systemd. That machine is an overlay of this one, in a mount
/// namespace of its own, so all that is written to it ends with the node.
#[tokio::test]
async fn as_root_joining_sets_up_an_account_and_the_usual_folders() {
    const SCRIPT: &str = r#"
        mount -t tmpfs scratch "$SCRATCH"
        cd "$SCRATCH"
        mkdir changes work root
        mount -t overlay machine -o lowerdir=/,upperdir=changes,workdir=work root
        mount --rbind /dev root/dev
        mount --rbind /proc root/proc
        rm -rf root/run/systemd root/etc/torc root/var/lib/torc root/usr/local/bin/torc
        cp "$PACKAGE" root/torc.deb
        cp "$INVITATION" root/alice.invitation
        umask 077
        chroot root dpkg --install --no-triggers /torc.deb >/dev/null
        chroot root torc join /alice.invitation "$@" >advice
        exec chroot root $(tail -n 1 advice)
    "#;
    assert!(geteuid().is_root(), "this test cannot run: only root can make several accounts");
    let release = Release::build();
    let scratch = TempDir::new().unwrap();
    let mut fleet = Fleet::found_with_tls(5).await;
    let mut donor = Donor::invited_to(&fleet);
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "--propagation=private", "sh", "-euc", SCRIPT, "sh"]).args(donor.addresses());
    shell
        .env("SCRATCH", scratch.path())
        .env("PACKAGE", release.file("deb"))
        .env("INVITATION", &donor.invitation);
    donor.start(shell.env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin"));
    assert_eq!(donor.take_over_data(&mut fleet).await["site"], "north");

    let process = PathBuf::from(format!("/proc/{}", donor.pid()));
    let account = fs::metadata(&process).unwrap().uid();
    assert_ne!(account, 0);
    for (file, mode) in [("root/etc/torc/invitation", 0o600), ("root/var/lib/torc", 0o700)] {
        let found = fs::metadata(process.join(file)).unwrap();
        assert_eq!((found.uid(), found.mode() & 0o777), (account, mode), "{file}");
    }
}
