//! Where a joined node keeps its settings, its invitation and its data.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt, chown};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::unistd::User;
use tempfile::NamedTempFile;
use torc_tls::{ClientFiles, Invitation};

pub struct Layout {
    folder: PathBuf,
    pub settings: PathBuf,
    pub invitation: PathBuf,
    /// The certificate that a gateway's plain clients count as.
    pub plain: ClientFiles,
    pub data: PathBuf,
}

impl Layout {
    /// The places that the units in `deploy/` expect. A machine may have both a node and a gateway.
    pub fn of_the_system(is_gateway: bool) -> Self {
        let data = if is_gateway { "/var/lib/torc-gateway" } else { "/var/lib/torc" };
        Self::new("/etc/torc".into(), data.into(), is_gateway)
    }

    pub fn within(folder: &Path, is_gateway: bool) -> Result<Self> {
        let folder = path::absolute(folder)?;
        let data = folder.join(if is_gateway { "gateway-data" } else { "data" });
        Ok(Self::new(folder, data, is_gateway))
    }

    fn new(folder: PathBuf, data: PathBuf, is_gateway: bool) -> Self {
        let names =
            if is_gateway { ["gateway.toml", "gateway.invitation"] } else { ["torc.toml", "invitation"] };
        let [settings, invitation] = names.map(|name| folder.join(name));
        let plain = ClientFiles { cert: folder.join("plain.crt"), key: folder.join("plain.key") };
        Self { settings, invitation, plain, folder, data }
    }

    /// Refuses to spoil what an earlier join has set up.
    pub fn check(&self, invitation: &Invitation, may_replace: bool) -> Result<()> {
        ensure!(
            may_replace || !self.settings.exists(),
            "this machine is set up already, in {}; give --replace to write its settings anew",
            self.settings.display()
        );
        if torc_node::has_data(&self.data)
            && let Ok(former) =
                torc_node::Surroundings::recall(Some(&self.data)).with_invitation(&self.invitation, Ok)
        {
            ensure!(
                invitation.is_for_ring_of(&former),
                "this invitation is for another ring than the data in {}; leave that ring and empty the folder first",
                self.data.display()
            );
        }
        Ok(())
    }

    /// The files in `secrets` and the data are for the eyes of `owner` only, or of the caller if there is none.
    pub fn write(&self, settings: &str, secrets: &[(&Path, String)], owner: Option<&User>) -> Result<()> {
        let write_all = || -> io::Result<()> {
            if !self.folder.exists() {
                fs::create_dir_all(&self.folder)?;
                fs::set_permissions(&self.folder, Permissions::from_mode(0o755))?;
            }
            for (file, text) in secrets {
                self.replace_file(file, text, 0o600, owner)?;
            }
            // A node that has run may have put a link in its folder's place, to be given what that leads to.
            let is_behind_link = self.data.canonicalize().is_ok_and(|real| real != self.data);
            if !self.settings.exists() || !is_behind_link {
                DirBuilder::new().recursive(true).mode(0o700).create(&self.data)?;
                give(&self.data, owner)?;
            }
            // These come last, since they are what marks the machine as set up.
            self.replace_file(&self.settings, settings, 0o644, None)?;
            fs::File::open(&self.folder)?.sync_all()
        };
        write_all()
            .with_context(|| format!("cannot set up {} and {}", self.folder.display(), self.data.display()))
    }

    /// A running node watches its invitation, and must never see half of one.
    fn replace_file(&self, path: &Path, text: &str, mode: u32, owner: Option<&User>) -> io::Result<()> {
        let mut draft = NamedTempFile::new_in(&self.folder)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        give(draft.path(), owner)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        Ok(())
    }
}

fn give(path: &Path, owner: Option<&User>) -> io::Result<()> {
    match owner {
        Some(owner) => chown(path, Some(owner.uid.as_raw()), Some(owner.gid.as_raw())),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{MetadataExt, symlink};

    use nix::unistd::Uid;

    use super::*;

    /// A change of the owner, even to the same one, shows in the folder's times.
    #[test]
    fn a_later_join_gives_nothing_away_that_a_link_leads_to() {
        let (dir, owner) = (tempfile::tempdir().unwrap(), User::from_uid(Uid::current()).unwrap().unwrap());
        let (layout, foreign) = (Layout::within(dir.path(), false).unwrap(), dir.path().join("foreign"));
        layout.write("", &[], Some(&owner)).unwrap();
        fs::create_dir(&foreign).unwrap();
        fs::remove_dir(&layout.data).unwrap();
        symlink(&foreign, &layout.data).unwrap();
        let changed = || fs::metadata(&foreign).map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
        let before = changed();
        std::thread::sleep(std::time::Duration::from_millis(50));
        layout.write("", &[], Some(&owner)).unwrap();
        assert_eq!(changed(), before);

        let plain = Layout { data: foreign.canonicalize().unwrap(), ..layout };
        plain.write("", &[], Some(&owner)).unwrap();
        assert_ne!(changed(), before, "a new disk at the folder's place is given to the node");
    }
}
