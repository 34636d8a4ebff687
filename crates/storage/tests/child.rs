//! Runs a test again in a process of its own, which may have a library preloaded.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::Thread;
use std::{env, fs};

use tempfile::{NamedTempFile, TempDir, TempPath};

const WORK_IN: &str = "TORC_TEST_WORK_IN";

/// The data folder to work in, if this process is such a child.
pub fn child_folder() -> Option<PathBuf> {
    env::var_os(WORK_IN).map(PathBuf::from)
}

/// `test` is the thread that the harness has named for the test.
pub fn child_in(folder: &Path, test: &Thread) -> Command {
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--nocapture", "--exact", test.name().unwrap()]).env(WORK_IN, folder);
    child
}

/// Compiles a file of C from the folder of the tests.
pub fn library(source: &str) -> TempPath {
    let library = NamedTempFile::new().unwrap().into_temp_path();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(source);
    let compiled = Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).status();
    assert!(compiled.unwrap().success());
    library
}

pub fn copy_of(original: &Path) -> TempDir {
    // Hundreds of stores are opened, and their syncs prove nothing here.
    let copy = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
    fs::copy(original.join("FORMAT"), copy.path().join("FORMAT")).unwrap();
    fs::create_dir(copy.path().join("store")).unwrap();
    for file in fs::read_dir(original.join("store")).unwrap() {
        let file = file.unwrap();
        fs::copy(file.path(), copy.path().join("store").join(file.file_name())).unwrap();
    }
    copy
}
