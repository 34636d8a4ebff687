//! Generates the messages from `proto/`, without needing `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto/etcd.proto");
    let descriptors = protox::compile(["etcd.proto"], ["proto"])?;
    Ok(tonic_prost_build::configure().build_client(false).build_server(false).compile_fds(descriptors)?)
}
