# Makes the calling script use exactly the Rust that Cargo.toml names as rust-version. Every release of Rust brings
# new lints, so the checks would otherwise pass on one machine and fail on the next. Run from the repository's root.
#
# A rust-toolchain.toml would ask rustup for a toolchain by name, and so stop every cargo command on a machine that
# has this very version under the name "stable" and cannot download. This looks at the version instead.

command -v cargo >/dev/null || { echo "torc needs Rust: see https://rustup.rs" >&2; exit 1; }

pinned_rust=$(sed -n 's/^rust-version = "\(.*\)"$/\1/p' Cargo.toml)
if [[ $(rustc --version) != "rustc $pinned_rust "* ]]; then
    if ! rustup run "$pinned_rust" rustc --version &>/dev/null; then
        echo "Installing Rust $pinned_rust"
        rustup toolchain install "$pinned_rust" --profile minimal --component clippy,rustfmt --no-self-update
    fi
    export RUSTUP_TOOLCHAIN=$pinned_rust
fi
