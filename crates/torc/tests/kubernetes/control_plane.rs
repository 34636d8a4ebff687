//! Kubernetes's own programs, unchanged and without kubelets, set up as `docs/use/kubernetes.md` has it.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use torc_cluster::{Process, child_command};

use crate::support::fleet::{Fleet, eventually};
use crate::support::gateway::Gateway;
use crate::support::{add_address, free_ports, said_by};

pub const MANUAL: &str = include_str!("../../../../docs/use/kubernetes.md");
/// The Service `kubernetes` takes no loopback address.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const PROGRAMS: [&str; 3] = ["kube-apiserver", "kube-controller-manager", "kube-scheduler"];
/// On a crowded machine, the usual ten seconds would end a leader.
const CLIENT_FLAGS: &str = "--kubeconfig kubeconfig --secure-port 0 --leader-elect-lease-duration 300s \
    --leader-elect-renew-deadline 240s";

fn program(name: &str) -> PathBuf {
    let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/conda/bin").join(name);
    assert!(program.exists(), "scripts/setup installs {name}, if there is micromamba");
    program
}

pub fn flags_for(gateway: &Gateway) -> String {
    let in_manual = MANUAL.split_whitespace().filter(|word| word.starts_with("--etcd-"));
    Vec::from_iter(in_manual).join(" ").replace("127.0.0.1:2379", &gateway.client.to_string())
}

pub struct ControlPlane {
    folder: PathBuf,
    port: u16,
    /// For the apiserver's next start. They override the usual ones.
    pub store_flags: String,
    apiserver: Option<Process>,
    others: Vec<Process>,
}

impl ControlPlane {
    /// Only the apiserver runs at first. It gets `flags` besides the manual's.
    pub async fn start(fleet: &Fleet, gateway: &Gateway, flags: &str) -> Self {
        Self::start_on(fleet, format!("{} {flags}", flags_for(gateway))).await
    }

    /// The flags may name an etcd in place of the fleet.
    pub async fn start_on(fleet: &Fleet, store_flags: String) -> Self {
        add_address(ADDRESS);
        fleet.authority("certify kubernetes --role read-write");
        let (folder, port) = (fleet.folder().to_owned(), free_ports(1));
        let key = rcgen::KeyPair::generate().unwrap();
        let config = json!({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {"server": format!("https://127.0.0.1:{port}"), "insecure-skip-tls-verify": true}}],
            "users": [{"name": "test", "user": {"token": "test"}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        });
        let tokens = "test,admin,1,system:masters".into();
        for (file, text) in [
            ("accounts.key", key.serialize_pem()),
            ("accounts.pub", key.public_key_pem()),
            ("kubeconfig", config.to_string()),
            ("tokens.csv", tokens),
        ] {
            fs::write(folder.join(file), text).unwrap();
        }
        let mut this = Self { folder, port, store_flags, apiserver: None, others: Vec::new() };
        this.restart_apiserver().await;
        this
    }

    fn spawn(&self, name: &str, flags: &str) -> Process {
        let mut command = child_command(&[], program(name));
        command.current_dir(&self.folder).env("GOMAXPROCS", "4").args(flags.split_whitespace());
        Process::spawn(&mut command, &self.folder.join(name)).unwrap()
    }

    pub fn kill_apiserver(&mut self) {
        if let Some(mut former) = self.apiserver.take() {
            former.end(Signal::SIGKILL).unwrap();
        }
    }

    /// Returns once it is ready.
    pub async fn restart_apiserver(&mut self) {
        let flags = format!(
            "--secure-port {} --cert-dir certs --advertise-address {ADDRESS} --service-cluster-ip-range 192.0.2.128/25 \
             --token-auth-file tokens.csv --authorization-mode RBAC --service-account-issuer https://localhost \
             --service-account-key-file accounts.pub --service-account-signing-key-file accounts.key {}",
            self.port, self.store_flags
        );
        self.kill_apiserver();
        let mut apiserver = self.spawn("kube-apiserver", &flags);
        eventually(async || {
            // It gives up if its own start takes long, and relies on being started again.
            if apiserver.try_wait().unwrap().is_some() {
                apiserver = self.spawn("kube-apiserver", &flags);
            }
            said_by(&mut self.curl("/readyz"))
        })
        .await;
        self.apiserver = Some(apiserver);
    }

    pub fn start_controllers(&mut self) {
        let flags = format!(
            "{CLIENT_FLAGS} --service-account-private-key-file accounts.key --flex-volume-plugin-dir flex \
             --node-monitor-grace-period 10h --node-startup-grace-period 10h"
        );
        self.others =
            vec![self.spawn("kube-controller-manager", &flags), self.spawn("kube-scheduler", CLIENT_FLAGS)];
    }

    pub fn assert_all_still_run(&mut self) {
        for process in self.apiserver.iter_mut().chain(&mut self.others) {
            assert_eq!(process.try_wait().unwrap(), None);
        }
    }

    pub fn curl(&self, path: &str) -> Command {
        let mut curl = Command::new("curl");
        curl.current_dir(&self.folder)
            .args("-sSkN --fail-with-body --noproxy * --oauth2-bearer test".split(' '));
        curl.arg(format!("https://127.0.0.1:{}{path}", self.port));
        curl
    }

    pub async fn get(&self, path: &str) -> Value {
        serde_json::from_str(&eventually(async || said_by(&mut self.curl(path))).await).unwrap()
    }

    /// An attempt that has failed may have created it all the same.
    pub async fn create(&self, path: &str, object: &Value) {
        fs::write(self.folder.join("object"), object.to_string()).unwrap();
        eventually(async || {
            match said_by(self.curl(path).args(["--json", "@object", "--output", "answer"])) {
                Err(said) if !said.contains("409") => Err(said),
                _ => Ok(()),
            }
        })
        .await
    }

    /// Repeats the command until it succeeds, so it must do no harm twice.
    pub async fn kubectl(&self, line: &str) -> String {
        let mut kubectl = Command::new(program("kubectl"));
        kubectl
            .current_dir(&self.folder)
            .args(["--kubeconfig=kubeconfig", "--cache-dir=cache"])
            .args(line.split(' '));
        eventually(async || said_by(&mut kubectl)).await
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub fn log_of(&self, name: &str) -> String {
        fs::read_to_string(self.folder.join(name)).unwrap_or_default()
    }
}

impl Drop for ControlPlane {
    fn drop(&mut self) {
        for name in PROGRAMS.iter().filter(|_| std::thread::panicking()) {
            let log = self.log_of(name);
            let lines = Vec::from_iter(log.lines());
            eprintln!("{name}:\n{}", lines[lines.len().saturating_sub(25)..].join("\n"));
        }
    }
}
