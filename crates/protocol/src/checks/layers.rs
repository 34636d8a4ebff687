//! Fails when a layer imports from one above it, or when files import each other in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up.
const LAYERS: [&str; 22] = [
    "types",
    "wire",
    "io",
    "witness",
    "replica",
    "peers",
    "flow",
    "quorum",
    "ring",
    "txn",
    "read",
    "watch",
    "request",
    "membership",
    "transfer",
    "covers",
    "reconciler",
    "placement",
    "maintenance",
    "era",
    "invariants",
    "node",
];

/// A path from the crate's root, such as `["replica", "mvcc", "versions"]`.
type Module = Vec<String>;

/// Each module's code, without its comments and its own tests.
#[expect(clippy::disallowed_methods, reason = "this test reads the crate's sources")]
fn sources() -> BTreeMap<Module, String> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut sources = BTreeMap::new();
    let mut paths: Vec<PathBuf> = LAYERS.iter().map(|layer| root.join(layer)).collect();
    assert_eq!(
        fs::read_dir(&root).unwrap().count(),
        LAYERS.len() + 2,
        "only `lib.rs` and `checks/` are in no layer"
    );
    while let Some(path) = paths.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            paths.extend(entries.map(|entry| entry.unwrap().path()));
            continue;
        }
        let name = path.strip_prefix(&root).unwrap().with_extension("");
        let module = name.iter().map(|part| part.to_str().unwrap().to_owned()).filter(|part| part != "mod");
        let text = fs::read_to_string(&path).unwrap();
        let lines = text.lines().take_while(|line| *line != "mod tests {");
        let code: Vec<&str> = lines.filter(|line| !line.trim_start().starts_with("//")).collect();
        sources.insert(module.collect(), code.join("\n"));
    }
    sources
}

/// The paths in `module`'s code that begin with `crate` or `super`, each as far as its first brace.
fn paths_in(module: &Module, code: &str) -> Vec<Module> {
    let mut paths = Vec::new();
    // `pub(in path)` imports nothing.
    for word in code.replace("pub(in crate", "").split(|c: char| !c.is_alphanumeric() && c != '_' && c != ':')
    {
        let mut parts = word.split("::").filter(|part| !part.is_empty()).map(str::to_owned).peekable();
        let mut path = module.clone();
        if word.starts_with("crate::") {
            parts.next();
            path.clear();
        } else if !word.starts_with("super::") {
            continue;
        }
        while parts.next_if(|part| part == "super").is_some() {
            path.pop();
        }
        path.extend(parts);
        paths.push(path);
    }
    paths
}

fn rank(module: &Module) -> usize {
    let layer = module.first().expect("import from a layer, not from the crate's root");
    LAYERS.iter().position(|known| known == layer).unwrap_or_else(|| panic!("`{layer}` is no layer"))
}

#[test]
fn no_layer_imports_from_one_above_it() {
    for (module, code) in sources() {
        for path in paths_in(&module, &code) {
            assert!(rank(&path) <= rank(&module), "{} imports {}", module.join("::"), path.join("::"));
        }
    }
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let sources = sources();
    let mut imports: BTreeMap<&Module, BTreeSet<&Module>> = BTreeMap::new();
    for (module, code) in &sources {
        let files = imports.entry(module).or_default();
        for mut path in paths_in(module, code) {
            while path.len() > 1 && !sources.contains_key(&path) {
                path.pop();
            }
            // Going through the folder's re-exports would hide which file is meant.
            assert!(!module.starts_with(&path), "{} should name the file that it imports", module.join("::"));
            files.insert(sources.get_key_value(&path).unwrap().0);
        }
    }
    // A file that imports none of those left, or is imported by none, is no part of a circle.
    loop {
        let imported: BTreeSet<&Module> = imports.values().flatten().copied().collect();
        let left: BTreeSet<&Module> = imports.keys().copied().collect();
        imports.retain(|file, its_imports| imported.contains(file) && !its_imports.is_disjoint(&left));
        if imports.len() == left.len() {
            break;
        }
    }
    let left: Vec<String> = imports.keys().map(|module| module.join("::")).collect();
    assert!(left.is_empty(), "there is a circle among {left:#?}");
}
