# A donor's subdomains

**Where it was found.** In commit `fd46961`.

**How it showed.** The donor `dev` signed a certificate for `go.dev`, which anything that trusts the ring's authority accepted.

**The cause.** A name constraint permits a whole subtree of names.

**The fix.** An invitation also excludes `.NAME`. The test is `a_donor_cannot_sign_for_a_subdomain_of_its_name`, in `crates/tls/src/tests.rs`.

**The cost.** Older invitations keep the wider right until they are renewed and revoked.

The same went for the subdomains of `localhost`, which are now excluded too, unless the donor's own name is one of them. The same test shows it.
