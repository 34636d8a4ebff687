//! Generates the gRPC and JSON code from `proto/`, without needing `protoc`.

use std::error::Error;
use std::path::Path;
use std::{env, fs};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    // Only reflection needs the files that have nothing but a service.
    let mut all = protox::compile(["etcd.proto", "lock.proto", "election.proto"], ["proto"])?;
    all.file.iter_mut().for_each(|file| file.source_code_info = None);
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), all.encode_to_vec())?;

    let descriptors = protox::compile(["etcd.proto"], ["proto"])?;

    pbjson_build::Builder::new()
        .register_descriptors(&descriptors.encode_to_vec())?
        .preserve_proto_field_names()
        .ignore_unknown_fields()
        .build(&[".etcdserverpb"])?;

    tonic_prost_build::configure()
        .bytes(".")
        .build_server(false)
        .build_transport(false)
        .compile_fds(descriptors)?;
    Ok(())
}
