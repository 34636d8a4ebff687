# The project's checks

## Pinning Rust

`scripts/test` treats every warning as an error, and each release of Rust brings new lints. So the checks need one exact
version.

The usual way is a `rust-toolchain.toml`. But rustup matches toolchains by name, and not by version. On a machine that has
1.95.0 installed as `stable` and cannot download, such a file makes every `cargo` command fail, even a plain build. So
the version is written once, as `rust-version` in `Cargo.toml`, and `scripts/lib/toolchain.sh` compares it with
`rustc --version`. It installs and selects the pinned version only if the two differ. The price is that an editor, or
`cargo clippy` typed by hand, uses whatever Rust is the default.

## Compiling RocksDB once

RocksDB takes about 25 minutes of CPU to compile. Cargo compiles it again whenever the features of its build script's
dependencies change, and those depend on which packages and targets were asked for. A plain `cargo doc --workspace`
leaves out the tests' dependencies, which changes the features of `syn`, and so it took 28 minutes of CPU in a checkout
that had just run the tests. With `--examples` the tests' dependencies count again, and it takes 26 seconds.

## Licences

`cargo-deny` is not in Debian 12, so `scripts/setup` compiles it. An optimised build took 270 s of CPU, and an unoptimised
one 80 s. The unoptimised one checks the workspace in 2.4 s, so that is what is installed.

## Keeping the core deterministic

The rule that `protocol` reads no clock and walks no table in hash order used to be only prose. Its `clippy.toml` now
enforces it. That found six walks of hash tables. None depended on the order, and each now says why. The lint cannot see
a table that is consumed through `into_iter()` outside a `for` loop, or handed to something like `Vec::from_iter`.
