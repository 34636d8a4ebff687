# A POST from a foreign page

**Where it was found.** In commit `fd46961`.

**How it showed.** A page in Chromium wrote a key to a plain ring, through a host name that led to 127.0.0.1.

**The cause.** A node refused a `POST` only for its `Sec-Fetch-Site`, which a browser does not send to a plain address with a host name.

**The fix.** Without that header, a `POST` that has an `Origin` is refused. Comparing the origin with the host would not do, since with DNS rebinding they
are equal. The test is `a_page_from_elsewhere_cannot_post_through_a_host_name`, in `crates/torc/tests/security/refusals.rs`.

**The cost.** A page behind the same proxy as a plain ring can post to it only if the proxy has TLS.
