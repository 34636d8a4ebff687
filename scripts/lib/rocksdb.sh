# Builds RocksDB once for this machine, and has Cargo link that library. Source it from the repository's root.
#
# Cargo would compile it again for every checkout, profile and choice of packages, at twenty minutes of CPU each.

if [[ -z ${ROCKSDB_LIB_DIR:-} ]]; then
    rocksdb_recipe=$({
        cargo tree --locked --package torc --invert librocksdb-sys --depth 0 --format '{p} {f}'
        c++ --version
        echo "${RUSTFLAGS:-} ${CXXFLAGS:-}"
    } | sha256sum | cut -c1-16)
    rocksdb_folder=${XDG_CACHE_HOME:-$HOME/.cache}/torc/rocksdb-$rocksdb_recipe
    if [[ ! -e $rocksdb_folder/librocksdb.a ]]; then
        echo "Building RocksDB into $rocksdb_folder"
        mkdir -p "$rocksdb_folder"
        rocksdb_build=$(mktemp -d "$rocksdb_folder/build.XXXXXX")
        cargo build --quiet --locked --package librocksdb-sys --target-dir "$rocksdb_build" &&
            mv "$rocksdb_build"/debug/build/librocksdb-sys-*/out/librocksdb.a "$rocksdb_folder"
        rm -rf "$rocksdb_build"
    fi
    export ROCKSDB_LIB_DIR=$rocksdb_folder ROCKSDB_STATIC=1
fi
