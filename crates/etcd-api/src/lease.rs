//! etcd's Lease service.
//!
//! A lease remembers which keys the client that asked for it may write. Only a client that may write all of those can
//! renew or revoke it, and only one that may read them can see it. Any client can attach its own keys.

use std::time::Duration;

use torc_leases::{Call, Error, LONGEST_TTL, Lease};
use torc_protocol::api::{LeaseId, Refusal};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::unescape;

use crate::backend::Backend;
use crate::error::{Reply, lease_failure, permission_denied, ttl_too_large};
use crate::host::OnRuntime;
use crate::keep_alive::backlog::are_renewals_behind;
use crate::pb;
use crate::service::Service;

impl<B: Backend> Service<'_, B> {
    pub async fn grant(
        self,
        request: pb::LeaseGrantRequest,
        timeout: Duration,
    ) -> Reply<pb::LeaseGrantResponse> {
        let ttl = Duration::from_secs(request.ttl.try_into().unwrap_or(0));
        if ttl > LONGEST_TTL {
            return Err(ttl_too_large());
        }
        let owner = self.0.rights().writable();
        if owner.is_empty() {
            return Err(permission_denied());
        }
        if are_renewals_behind() {
            return Err(lease_failure(Refusal::Overloaded.into()));
        }
        let host = OnRuntime(self.0);
        let lease =
            Call::new(&host, timeout).grant(LeaseId(request.id), ttl, owner).await.map_err(lease_failure)?;
        Ok(pb::LeaseGrantResponse {
            header: Some(self.header(lease.granted)),
            id: lease.id.0,
            ttl: seconds(lease.ttl),
        })
    }

    pub async fn revoke(
        self,
        request: pb::LeaseRevokeRequest,
        timeout: Duration,
    ) -> Reply<pb::LeaseRevokeResponse> {
        let host = OnRuntime(self.0);
        let call = Call::new(&host, timeout);
        let lease = self.find_own(&call, request.id).await.map_err(lease_failure)?;
        let revision = call.revoke(&lease).await.map_err(lease_failure)?;
        Ok(pb::LeaseRevokeResponse { header: Some(self.header(revision)) })
    }

    /// As in etcd, a lease that does not exist is no error, and has a time to live of -1.
    pub async fn time_to_live(
        self,
        request: pb::LeaseTimeToLiveRequest,
        timeout: Duration,
    ) -> Reply<pb::LeaseTimeToLiveResponse> {
        let host = OnRuntime(self.0);
        let call = Call::new(&host, timeout);
        let inspected = async {
            let lease = call.find(LeaseId(request.id)).await?;
            if !self.may_see(&lease) {
                return Err(Error::Foreign);
            }
            Ok((call.inspect(&lease, request.keys).await?, lease.ttl))
        };
        let mut response = pb::LeaseTimeToLiveResponse { id: request.id, ttl: -1, ..Default::default() };
        match inspected.await {
            Ok((standing, granted_ttl)) => {
                response.header = Some(self.header(standing.revision));
                response.ttl = seconds(standing.remaining);
                response.granted_ttl = seconds(granted_ttl);
                // Another client may have attached keys of which this one must not learn.
                let readable =
                    standing.keys.into_iter().filter(|key| self.0.rights().may_read(&KeyRange::single(key)));
                response.keys = readable.map(unescape).collect();
            }
            Err(Error::NotFound { revision }) => response.header = Some(self.header(revision)),
            Err(error) => return Err(lease_failure(error)),
        }
        Ok(response)
    }

    pub async fn leases(
        self,
        _: pb::LeaseLeasesRequest,
        timeout: Duration,
    ) -> Reply<pb::LeaseLeasesResponse> {
        let (leases, revision) = Call::new(&OnRuntime(self.0), timeout)
            .list(self.0.rights().readable())
            .await
            .map_err(lease_failure)?;
        let visible = leases.iter().filter(|lease| self.may_see(lease));
        let leases = visible.map(|lease| pb::LeaseStatus { id: lease.id.0 }).collect();
        Ok(pb::LeaseLeasesResponse { header: Some(self.header(revision)), leases })
    }

    pub(crate) fn owns(&self, lease: &Lease) -> bool {
        lease.is_owned_by(self.0.rights().writable())
    }

    fn may_see(&self, lease: &Lease) -> bool {
        lease.owner.iter().all(|range| self.0.rights().may_read(range))
    }

    pub(crate) async fn find_own(&self, call: &Call<'_, OnRuntime<'_, B>>, id: i64) -> Result<Lease, Error> {
        let lease = call.find(LeaseId(id)).await?;
        if self.owns(&lease) { Ok(lease) } else { Err(Error::Foreign) }
    }
}

pub(crate) fn seconds(span: Duration) -> i64 {
    span.as_secs().cast_signed()
}
