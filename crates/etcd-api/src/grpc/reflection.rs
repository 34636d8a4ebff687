//! gRPC's reflection, with which tools such as `grpcurl` learn the calls. Its two versions have the same messages.

use std::sync::LazyLock;

use futures_util::{Stream, TryStreamExt};
use prost::Message;
use prost_types::{FileDescriptorProto, FileDescriptorSet};
use tonic::Code;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;
use tonic_reflection::pb::{v1, v1alpha};

use crate::error::Reply;
use crate::streaming::Streaming;

static FILES: LazyLock<Vec<FileDescriptorProto>> = LazyLock::new(|| {
    let ours = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
    [ours, tonic_health::pb::FILE_DESCRIPTOR_SET, v1::FILE_DESCRIPTOR_SET, v1alpha::FILE_DESCRIPTOR_SET]
        .into_iter()
        .flat_map(|set| FileDescriptorSet::decode(set).expect("a build has encoded it").file)
        .collect()
});

/// The full names of all that are served.
pub fn services() -> impl Iterator<Item = String> {
    FILES.iter().flat_map(|file| file.service.iter().map(|it| format!("{}.{}", file.package(), it.name())))
}

pub fn reflect<B>(
    call: Streaming<B, v1::ServerReflectionRequest>,
) -> impl Stream<Item = Reply<v1::ServerReflectionResponse>> {
    call.requests.map_ok(|request| v1::ServerReflectionResponse {
        valid_host: request.host.clone(),
        message_response: request.message_request.as_ref().and_then(answer).or_else(|| {
            let error_message = "torc: there is no such file or symbol".to_owned();
            let error = v1::ErrorResponse { error_code: Code::NotFound.into(), error_message };
            Some(MessageResponse::ErrorResponse(error))
        }),
        original_request: Some(request),
    })
}

fn answer(request: &MessageRequest) -> Option<MessageResponse> {
    match request {
        MessageRequest::ListServices(_) => {
            let service = services().map(|name| v1::ServiceResponse { name }).collect();
            Some(MessageResponse::ListServicesResponse(v1::ListServiceResponse { service }))
        }
        MessageRequest::FileByFilename(name) => {
            FILES.iter().find(|file| file.name() == name).map(with_imports)
        }
        MessageRequest::FileContainingSymbol(symbol) => {
            FILES.iter().find(|file| declares(file, symbol)).map(with_imports)
        }
        MessageRequest::AllExtensionNumbersOfType(name) => {
            let none = v1::ExtensionNumberResponse { base_type_name: name.clone(), ..Default::default() };
            Some(MessageResponse::AllExtensionNumbersResponse(none))
        }
        MessageRequest::FileContainingExtension(_) => None,
    }
}

/// Whether the file has the service or the message that is `symbol`, or would contain it.
fn declares(file: &FileDescriptorProto, symbol: &str) -> bool {
    let within_package = symbol.strip_prefix(file.package()).and_then(|rest| rest.strip_prefix('.'));
    let outermost = within_package.and_then(|path| path.split('.').next());
    let services = file.service.iter().map(|service| service.name());
    services.chain(file.message_type.iter().map(|message| message.name())).any(|name| Some(name) == outermost)
}

fn with_imports(file: &FileDescriptorProto) -> MessageResponse {
    let imports = FILES.iter().filter(|other| file.dependency.iter().any(|name| name == other.name()));
    let file_descriptor_proto = [file].into_iter().chain(imports).map(Message::encode_to_vec).collect();
    MessageResponse::FileDescriptorResponse(v1::FileDescriptorResponse { file_descriptor_proto })
}
