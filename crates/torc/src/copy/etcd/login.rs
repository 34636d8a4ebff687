//! A user of an etcd that asks for logins, and that user's present token.

use tokio::sync::Mutex;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;
use tonic::{Code, Request, Response, Status};
use tonic_prost::ProstCodec;

#[derive(Clone, prost::Message)]
struct AuthenticateRequest {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    password: String,
}

#[derive(prost::Message)]
struct AuthenticateResponse {
    #[prost(string, tag = "2")]
    token: String,
}

/// By default it is nobody's, and adds nothing to a call.
#[derive(Default)]
pub struct Login {
    user: Option<AuthenticateRequest>,
    /// The outer value is None until etcd has been asked, and the inner one if it has logins off.
    token: Mutex<Option<Option<AsciiMetadataValue>>>,
}

impl Login {
    pub fn new(name: String, password: String) -> Self {
        Self { user: Some(AuthenticateRequest { name, password }), token: Mutex::default() }
    }

    /// If the token has expired, the error is one after which a call is repeated.
    pub async fn call<M, T>(
        &self,
        member: Channel,
        mut request: Request<M>,
        call: impl AsyncFnOnce(Request<M>) -> Result<Response<T>, Status>,
    ) -> Result<T, Status> {
        let token = self.token(member).await?;
        if let Some(token) = &token {
            request.metadata_mut().insert("token", token.clone());
        }
        let failure = match call(request).await {
            Ok(answer) => return Ok(answer.into_inner()),
            Err(failure) => failure,
        };
        let wants_login = failure.code() == Code::Unauthenticated
            || ["user name is empty", "auth store is old"].iter().any(|it| failure.message().contains(it));
        if wants_login && self.user.is_some() {
            self.token.lock().await.take_if(|present| *present == token);
            Err(Status::unavailable(failure.message()))
        } else if failure.message().contains("user name is empty") {
            Err(Status::unauthenticated("it asks for a login, so give --from-user and --from-password-file"))
        } else {
            Err(failure)
        }
    }

    async fn token(&self, member: Channel) -> Result<Option<AsciiMetadataValue>, Status> {
        let Some(user) = &self.user else { return Ok(None) };
        let mut token = self.token.lock().await;
        if token.is_none() {
            *token = Some(authenticate(member, user.clone()).await?);
        }
        Ok(token.clone().flatten())
    }
}

async fn authenticate(
    member: Channel,
    user: AuthenticateRequest,
) -> Result<Option<AsciiMetadataValue>, Status> {
    let mut grpc = Grpc::new(member);
    grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
    let path = PathAndQuery::from_static("/etcdserverpb.Auth/Authenticate");
    match grpc.unary(Request::new(user), path, ProstCodec::default()).await.map(Response::into_inner) {
        Ok(AuthenticateResponse { token }) => {
            token.parse().map(Some).map_err(|_| Status::invalid_argument("its token is not plain text"))
        }
        Err(failure) if failure.message().contains("authentication is not enabled") => Ok(None),
        Err(failure) => Err(failure),
    }
}
