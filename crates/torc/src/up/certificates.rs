//! The certificates of a local ring with TLS. It is all on one machine, so for once the authority is too.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use torc_tls::{Authority, Flags, Name, Role};

use super::layout::Layout;

const LIFETIME: Duration = Duration::from_hours(10 * 365 * 24);

/// Invites each node that has no invitation yet, and certifies an admin. A folder that has had TLS keeps it.
pub fn issue(folder: &Path, layout: &Layout, asked: bool, shared_name: Option<&Name>) -> Result<Flags> {
    let home = folder.join("authority");
    let authority = match (Authority::exists(&home), asked) {
        (true, _) => Authority::open(&home)?,
        (false, false) => return Ok(Flags::default()),
        (false, true) => {
            ensure!(!layout.founded, "the ring in {} was made without --tls", folder.display());
            Authority::create(&home)?
        }
    };
    shared_name.into_iter().try_for_each(|name| authority.set_shared_name(name))?;
    for place in layout.places().filter(|place| shared_name.is_some() || !place.invitation.exists()) {
        authority.invite(&place.name.parse()?, LIFETIME, &[], Some(place.site), &place.invitation)?;
    }
    authority.certify(&"admin".parse()?, Role::Admin, None, LIFETIME, folder)
}
