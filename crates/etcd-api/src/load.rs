//! A bulk load is a `Txn` whose only operation is a file of sorted keys.

use bytes::Bytes;
use tokio::sync::Semaphore;
use torc_protocol::api::{Operation, Transaction};
use torc_protocol::bulk_file::BulkFile;

use crate::error::{Invalid, Reply};
use crate::pb;
use crate::pb::request_op::Request;

/// Each check holds up to twice the largest value, and a thread that reads of the disk might need.
static CHECKS: Semaphore = Semaphore::const_new(4);

pub fn file_in(txn: &pb::TxnRequest) -> Option<&Bytes> {
    match (&txn.success[..], &txn.failure[..]) {
        ([pb::RequestOp { request: Some(Request::RequestLoad(file)) }], []) => Some(file),
        _ => None,
    }
}

/// The file's rows have yet to be [checked](check_rows). It is copied, since a store keeps it long after the request has ended.
pub fn operation(file: &Bytes) -> Result<Operation, Invalid> {
    BulkFile::try_from(Bytes::copy_from_slice(file)).map(Operation::Load).map_err(Invalid::BulkFile)
}

/// That takes tens of milliseconds, so another thread does it.
pub async fn check_rows(transaction: &Transaction) -> Reply<()> {
    let Some(bytes) = transaction.bulk_file().map(|file| file.bytes().clone()) else { return Ok(()) };
    let turn = CHECKS.acquire().await;
    let check = || {
        let _turn = turn;
        BulkFile::check(bytes)
    };
    let checked = tokio::task::spawn_blocking(check).await;
    checked
        .map_err(|_| tonic::Status::unavailable("torc: the node is stopping"))?
        .map_err(Invalid::BulkFile)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::task::{Context, Waker};

    use torc_protocol::bulk_file::BulkWriter;
    use torc_protocol::packing::Packing;

    use super::*;

    #[test]
    fn a_flood_of_files_takes_only_a_few_threads() {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        static MAY_WORK: std::sync::Once = std::sync::Once::new();
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.on_thread_start(|| {
            THREADS.fetch_add(1, SeqCst);
            MAY_WORK.wait();
        });
        let runtime = runtime.build().unwrap();
        let mut writer = BulkWriter::new(Packing::Always);
        writer.push(b"key", b"value").unwrap();
        let load = Transaction::from(Operation::Load(writer.cut().unwrap()));
        runtime.block_on(async {
            let mut checks = Vec::from_iter((0..100).map(|_| Box::pin(check_rows(&load))));
            checks.iter_mut().for_each(|it| _ = it.as_mut().poll(&mut Context::from_waker(Waker::noop())));
        });
        MAY_WORK.call_once(|| ());
        drop(runtime);
        assert!(THREADS.load(SeqCst) <= 4, "{THREADS:?} checks have run at once");
    }
}
