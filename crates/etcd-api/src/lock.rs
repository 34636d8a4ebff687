//! etcd's Lock service. A lock is held by the waiter at the front of its queue.

use std::time::Duration;

use crate::backend::Backend;
use crate::error::Reply;
use crate::pb;
use crate::queue::{Front, reach_front};
use crate::service::Service;

pub async fn lock(backend: impl Backend, request: pb::LockRequest) -> Reply<pb::LockResponse> {
    let Front { header, key, .. } = reach_front(backend, request.name, request.lease, None).await?;
    Ok(pb::LockResponse { header, key })
}

impl<B: Backend> Service<'_, B> {
    pub async fn unlock(self, request: pb::UnlockRequest, timeout: Duration) -> Reply<pb::UnlockResponse> {
        let delete = pb::DeleteRangeRequest { key: request.key, ..Default::default() };
        Ok(pb::UnlockResponse { header: self.run(&delete, timeout).await?.header })
    }
}
