//! Where the nodes of a local ring keep their files and listen. One folder always means one ring.

use std::fs;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

const DEFAULT_NODES: u16 = 9;
const DEFAULT_BASE_PORT: u16 = 2379;
const SITES: [&str; 3] = ["north", "east", "west"];

pub struct Layout {
    folder: PathBuf,
    base_port: u16,
    pub nodes: u16,
    /// The ring has served before, so no node may found another, not even one whose data is gone.
    pub founded: bool,
}

pub struct Place {
    pub name: String,
    pub site: &'static str,
    pub data: PathBuf,
    pub log: PathBuf,
    /// Exists only in a ring with TLS.
    pub invitation: PathBuf,
    pub client: SocketAddr,
    pub peer: SocketAddr,
}

impl Layout {
    /// What is not asked for is taken from the ring that `folder` already holds.
    pub fn plan(folder: PathBuf, nodes: Option<u16>, base_port: Option<u16>) -> Result<Self> {
        let peers = read_addresses(folder.join("peers"))?;
        let former_port = peers.first().map(|first| first.port().saturating_sub(1));
        let with_data = (0..u16::MAX).take_while(|&index| folder.join(name(index)).exists()).count();
        let former_nodes = peers.len().max(with_data) as u16;

        let founded = !peers.is_empty();
        let nodes = nodes.unwrap_or(if founded { former_nodes } else { former_nodes.max(DEFAULT_NODES) });
        let base_port = base_port.or(former_port).unwrap_or(DEFAULT_BASE_PORT);
        let shown = folder.display();
        ensure!(
            nodes >= former_nodes,
            "the ring in {shown} has {former_nodes} nodes; --nodes can only add more"
        );
        if let Some(former) = former_port {
            ensure!(base_port == former, "the ring in {shown} was made with --base-port {former}");
        }
        let ports_left = (1 << 16) - u32::from(base_port);
        ensure!(2 * u32::from(nodes) <= ports_left, "too few ports above {base_port} for {nodes} nodes");
        Ok(Self { folder, base_port, nodes, founded })
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        let address = |offset| SocketAddr::from((Ipv4Addr::LOCALHOST, self.base_port + offset));
        (0..self.nodes).map(move |index| Place {
            name: name(index),
            site: SITES[usize::from(index) % SITES.len()],
            data: self.folder.join(name(index)),
            log: self.folder.join(name(index)).with_extension("log"),
            invitation: self.folder.join(name(index)).with_extension("invitation"),
            client: address(2 * index),
            peer: address(2 * index + 1),
        })
    }

    /// Another ring may have some of the ports. New nodes would take it for their own, and be given its data.
    pub fn check_ports(&self) -> Result<()> {
        for address in self.places().flat_map(|place| [place.client, place.peer]) {
            let advice = if self.founded { "" } else { "; give another --base-port" };
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}{advice}"))?;
        }
        Ok(())
    }

    /// Reserves the folder for this process until the returned file is dropped.
    pub fn claim(&self) -> Result<fs::File> {
        let shown = self.folder.display();
        let lock = fs::create_dir_all(&self.folder).and_then(|()| fs::File::open(&self.folder));
        let lock = lock.with_context(|| format!("cannot use the folder {shown}"))?;
        ensure!(lock.try_lock().is_ok(), "another process is using the folder {shown}");
        self.withdraw()?;
        Ok(lock)
    }

    /// Scripts wait for `endpoints`, so it appears last.
    pub fn announce(&self) -> Result<()> {
        self.write_addresses("peers", |place| place.peer)?;
        self.write_addresses("endpoints", |place| place.client)
    }

    pub fn withdraw(&self) -> Result<()> {
        match fs::remove_file(self.endpoints()) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(error).context("cannot remove the endpoints")
            }
            _ => Ok(()),
        }
    }

    pub fn endpoints(&self) -> PathBuf {
        self.folder.join("endpoints")
    }

    fn write_addresses(&self, file: &str, address: fn(Place) -> SocketAddr) -> Result<()> {
        let lines: String = self.places().map(|place| format!("{}\n", address(place))).collect();
        let path = self.folder.join(file);
        let draft = path.with_extension("new");
        let written = fs::write(&draft, lines).and_then(|()| fs::rename(draft, &path));
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}

fn name(index: u16) -> String {
    format!("node-{}", index + 1)
}

fn read_addresses(path: PathBuf) -> Result<Vec<SocketAddr>> {
    let context = || format!("cannot read {}", path.display());
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        text => text.with_context(context)?.lines().map(|line| line.parse().with_context(context)).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_remembers_its_ring_which_can_only_grow() {
        let dir = tempfile::tempdir().unwrap();
        let plan = |nodes, base_port| Layout::plan(dir.path().into(), nodes, base_port);
        assert!(plan(Some(5), Some(65530)).is_err());
        plan(Some(5), Some(7000)).unwrap().announce().unwrap();

        let again = plan(None, None).unwrap();
        assert_eq!((again.nodes, again.base_port, again.founded), (5, 7000, true));
        assert_eq!(plan(Some(8), None).unwrap().places().last().unwrap().peer.port(), 7015);
        assert!(plan(Some(4), None).is_err());
        assert!(plan(None, Some(8000)).is_err());
    }
}
