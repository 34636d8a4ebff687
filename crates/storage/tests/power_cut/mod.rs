//! Cuts the power during each write of a child process in turn, and garbles the blocks which that write touched.
//!
//! The writes are caught at the system call, so this knows nothing of how any file is laid out.

use std::path::Path;
use std::thread;

use crate::child::{child_in, copy_of, library};

const EXIT_GARBLED: i32 = 77;
const EXIT_NO_SUCH_BLOCK: i32 = 78;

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
    let library = library("power_cut/garble.c");
    let was_garbled = |write: usize, block: Option<usize>| {
        let copy = copy_of(original);
        let mut child = child_in(copy.path(), &thread::current());
        child.env("LD_PRELOAD", &library);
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
