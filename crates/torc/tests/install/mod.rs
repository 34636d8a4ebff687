//! A donor's way in: from a release and an invitation to a node that holds data.

mod donor;
mod join;
mod package;
