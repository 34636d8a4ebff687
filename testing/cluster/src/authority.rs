//! The certificates of a ring that speaks TLS, made with `torc authority`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use torc_tls::Flags;

use crate::Node;
use crate::tools::{child_command, succeed};

pub struct Authority {
    torc: PathBuf,
    folder: PathBuf,
}

impl Authority {
    /// Creates the authority and an operator's certificate in `folder`, unless they are there.
    pub fn open(torc: &Path, folder: &Path) -> Result<Self> {
        let authority = Self { torc: torc.to_owned(), folder: folder.to_owned() };
        if !folder.join("torc-authority").exists() {
            authority.run("create")?;
            authority.run("certify operator --role admin")?;
        }
        Ok(authority)
    }

    /// Runs `torc authority` in the folder, and returns what it printed.
    pub fn run(&self, line: &str) -> Result<String> {
        let mut command = child_command(&[], &self.torc);
        succeed(command.current_dir(&self.folder).arg("authority").args(line.split(' ')))
    }

    /// Returns the node's invitation, which is made unless it has one.
    pub fn invite(&self, node: &Node) -> Result<PathBuf> {
        let file = self.folder.join(format!("{node}.invitation"));
        if !file.exists() {
            self.run(&format!("invite {node} --site {}", node.site_name()))?;
        }
        Ok(file)
    }

    pub fn operator(&self) -> Flags {
        let [cacert, cert, key] =
            ["ca.crt", "operator.crt", "operator.key"].map(|name| Some(self.folder.join(name)));
        Flags { cacert, cert, key }
    }
}
