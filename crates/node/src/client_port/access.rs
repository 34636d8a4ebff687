//! What a certificate allows on the client port: which keys, and which routes.
//!
//! A route that is not named here is closed to monitors and to clients with prefixes, and to all but admins if it changes anything.
//! So a new route is closed until somebody opens it.

use std::net::Ipv4Addr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use torc_etcd_api::{Rights, prefix_range};
use torc_protocol::keys::KeyRange;
use torc_tls::{Certificate, FROM_COMMAND, Role};
use torc_topology::KEYLESS_REPORTS;

use super::STOP_CLAIM;
use crate::backup_calls::{BORDERS, CHANGES, PAGES, PRESENT, RESTORED};
use crate::gate::Trust;

/// Enough for 350,000 revocations, or for the renewals of several thousand invitations while two authorities sign them.
const MAX_SIGNED_BYTES: usize = 16 << 20;
const OPEN_TO_ALL: [&str; 8] = [
    // These three judge each call by the keys in it.
    "/v3",
    "/presplit",
    RESTORED,
    // A list is believed for its signature, whoever brings it.
    "/revocations",
    "/health",
    "/livez",
    "/readyz",
    "/version",
];
/// These show a monitor no key. The same goes for the files under `/page/`.
const FOR_MONITORS: [&str; 6] = ["/metrics", "/last-backup", "/leaps", "/", "/ring", KEYLESS_REPORTS];
/// Whoever may read keys may back them up.
const FOR_BACKUPS: &[&str] =
    &["/hold/", "/given-up", "/eras", "/backed-up/", PAGES, BORDERS, PRESENT, CHANGES];

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Access {
    pub rights: Rights,
    pub routes: Routes,
}

/// The routes that a caller may use beyond [`OPEN_TO_ALL`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Routes {
    may_hold: bool,
    may_monitor: bool,
    /// The reports show the borders of segments, which are made of keys.
    pub may_see_borders: bool,
    pub may_administer: bool,
    pub is_encrypted: bool,
}

impl Access {
    /// In a ring without TLS there is no certificate, and anybody may do anything.
    pub fn of(certificate: Option<&Certificate>) -> Self {
        let role = certificate.map_or(Role::Admin, |certificate| certificate.role);
        let prefixes = certificate.and_then(|certificate| certificate.prefixes.as_ref());
        let ranges = |prefixes: &[Bytes]| Vec::from_iter(prefixes.iter().map(|prefix| prefix_range(prefix)));
        let (full, read_only) = match prefixes {
            Some(prefixes) => (ranges(&prefixes.full), ranges(&prefixes.read_only)),
            None => (vec![KeyRange::ALL], Vec::new()),
        };
        let rights = match role {
            Role::Node | Role::Monitor => Rights::new(Vec::new(), Vec::new()),
            Role::ReadOnly => Rights::new([full, read_only].concat(), Vec::new()),
            Role::ReadWrite | Role::Admin => Rights::new(read_only, full),
        };
        let routes = Routes {
            may_hold: !matches!(role, Role::Node | Role::Monitor),
            may_monitor: prefixes.is_none(),
            may_see_borders: prefixes.is_none() && role != Role::Monitor,
            may_administer: role == Role::Admin,
            is_encrypted: certificate.is_some(),
        };
        Self { rights, routes }
    }
}

impl Routes {
    fn check(self, request: &Request) -> Result<(), &'static str> {
        let path = request.uri().path();
        let only_looks = request.method().is_safe();
        // A browser would show its owner's certificate on behalf of any page that it has open.
        if !only_looks && may_be_from_elsewhere(request) {
            return Err("a page from elsewhere may not do this");
        }
        let (is_allowed, refusal) = if OPEN_TO_ALL.iter().any(|open| path.starts_with(open)) {
            return Ok(());
        } else if FOR_BACKUPS.iter().any(|route| path.starts_with(route)) {
            (
                self.may_hold,
                "this needs a client's certificate that may read keys, and an invitation is not one",
            )
        } else if only_looks
            && (!self.may_monitor || FOR_MONITORS.contains(&path) || path.starts_with("/page/"))
        {
            (self.may_monitor, "a certificate that is limited to key prefixes may not look at the ring")
        } else if path.starts_with(STOP_CLAIM) {
            (self.may_see_borders, "this needs a certificate that may run `torc safe-to-stop`")
        } else if only_looks {
            (self.may_see_borders, "this would show keys, which a monitor's certificate may not see")
        } else {
            (self.may_administer, "this needs an admin's certificate")
        };
        if is_allowed { Ok(()) } else { Err(refusal) }
    }
}

/// A browser names the origin of every `POST`, but vouches for it only to an address that it trusts: one with TLS, or
/// a literal loopback address. An origin that merely equals the host proves nothing, since whoever owns that name can
/// make it lead first to a page and then to a node.
fn may_be_from_elsewhere(request: &Request) -> bool {
    match request.headers().get("sec-fetch-site") {
        Some(site) => site != "same-origin",
        None => request.headers().contains_key("origin"),
    }
}

/// For a plain connection within this machine. A browser names no origin with a `GET`, so only the host shows that a
/// page from elsewhere has made its own name lead here.
pub fn check_host(request: &Request) -> Result<(), (StatusCode, &'static str)> {
    // Nobody else can own an address, a name without a dot, or one under `localhost`.
    let is_local = |host: &str| {
        !host.contains('.')
            || host.starts_with('[')
            || host.parse::<Ipv4Addr>().is_ok()
            || host.to_ascii_lowercase().ends_with(".localhost")
    };
    let host = request.headers().get(header::HOST).map(|host| Authority::try_from(host.as_bytes()));
    let is_allowed = host.is_none_or(|host| host.is_ok_and(|host| is_local(host.host())))
        || !request.method().is_safe()
        || request.headers().contains_key(FROM_COMMAND)
        || OPEN_TO_ALL.iter().any(|open| request.uri().path().starts_with(open));
    is_allowed
        .then_some(())
        .ok_or((StatusCode::FORBIDDEN, "ask a plain node on this machine by its address, or as localhost"))
}

pub fn guard(router: Router, routes: Routes) -> Router {
    router.layer(from_fn_with_state(routes, admit))
}

async fn admit(State(routes): State<Routes>, mut request: Request, next: Next) -> Response {
    request.extensions_mut().insert(routes);
    match routes.check(&request) {
        Ok(()) => next.run(request).await,
        Err(refusal) => (StatusCode::FORBIDDEN, refusal).into_response(),
    }
}

pub fn routes(trust: Arc<Trust>) -> Router {
    let lists = async |State(trust): State<Arc<Trust>>| trust.tls().revocations.pem().to_owned();
    let renewals = async |State(trust): State<Arc<Trust>>| {
        trust.tls().renewals.as_ref().map(|renewals| renewals.pem.clone()).unwrap_or_default()
    };
    let take_lists =
        async |State(trust): State<Arc<Trust>>, pem: String| store(&trust, trust.adopt(&pem).map(drop)).await;
    let take_renewals =
        async |State(trust): State<Arc<Trust>>, pem: String| store(&trust, trust.adopt_renewals(&pem)).await;
    Router::new()
        .route("/revocations", get(lists).post(take_lists))
        .route("/renewals", get(renewals).post(take_renewals))
        .layer(DefaultBodyLimit::max(MAX_SIGNED_BYTES))
        .with_state(trust)
}

async fn store(trust: &Trust, adopted: anyhow::Result<()>) -> Result<(), (StatusCode, String)> {
    adopted.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    trust.store().await.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))?;
    let tls = trust.tls();
    if tls.revocations.contains(&tls.certificate) {
        return Err((StatusCode::CONFLICT, "this node is revoked itself, so no other listens to it".into()));
    }
    Ok(())
}
