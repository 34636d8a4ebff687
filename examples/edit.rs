//! An edit as a function. `cargo run --example edit` makes one in the ring of `torc up`.

use torc_client::{Database, Error};

pub async fn edit(db: &Database, title: &str, line: &str) -> Result<(), Error> {
    db.transact(async |mut tr| {
        let text = tr.get(format!("article/{title}")).await?.unwrap_or_default();
        tr.put(format!("article/{title}"), [&text, line.as_bytes()].concat());
        tr.next(format!("history/{title}"), line);
        Ok(())
    })
    .await
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let db = Database::connect(["127.0.0.1:2379"]).await?;
    edit(&db, "Bluestem", "A tall grass.\n").await
}
