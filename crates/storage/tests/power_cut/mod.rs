//! Cuts the power during each write of a child process in turn, and garbles the blocks which that write touched.
//!
//! The writes are caught at the system call, so this knows nothing of how any file is laid out.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, thread};

use tempfile::TempDir;

const WORK_IN: &str = "TORC_TEST_WORK_IN";
const EXIT_GARBLED: i32 = 77;
const EXIT_NO_SUCH_BLOCK: i32 = 78;

/// The data folder to work in, if this process is such a child.
pub fn child_folder() -> Option<PathBuf> {
    env::var_os(WORK_IN).map(PathBuf::from)
}

/// Runs the calling test again as a child, each time in a fresh copy of `original`. For every write to a path that
/// contains `files`, one run garbles all its blocks and further runs garble each alone. After each, `check` is given the
/// folder and the child's output. Returns how many writes there were.
pub fn during_each_write(original: &Path, files: &str, check: impl Fn(&Path, &str)) -> usize {
    garble(original, files, usize::MAX, check)
}

/// The same without the further runs, for large writes.
pub fn during_each_whole_write(original: &Path, files: &str, check: impl Fn(&Path, &str)) -> usize {
    garble(original, files, 0, check)
}

fn garble(original: &Path, files: &str, blocks_alone: usize, check: impl Fn(&Path, &str)) -> usize {
    let build = TempDir::new().unwrap();
    let library = build.path().join("garble.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/power_cut/garble.c");
    let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());

    let was_garbled = |write: usize, block: Option<usize>| {
        let copy = copy_of(original);
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--nocapture", "--exact", thread::current().name().unwrap()]);
        child.env(WORK_IN, copy.path()).env("LD_PRELOAD", &library);
        child.env("GARBLE_FILES", files).env("GARBLE_WRITE", write.to_string());
        if let Some(block) = block {
            child.env("GARBLE_BLOCK", block.to_string());
        }
        let output = child.output().unwrap();
        match output.status.code() {
            Some(0 | EXIT_NO_SUCH_BLOCK) => false,
            Some(EXIT_GARBLED) => {
                println!("garbled write {write} to {files}, block {block:?}");
                check(copy.path(), str::from_utf8(&output.stdout).unwrap());
                true
            }
            _ => panic!("the child failed: {output:?}"),
        }
    };
    let mut write = 0;
    while was_garbled(write, None) {
        let mut block = 0;
        while block < blocks_alone && was_garbled(write, Some(block)) {
            block += 1;
        }
        write += 1;
    }
    write
}

fn copy_of(original: &Path) -> TempDir {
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
