# JSON with line breaks in its base64 was refused

**How it was found.** It showed on real processes.

**How it showed.** A value that was encoded by the `base64` command or by Ruby's `encode64` got the status 400. etcd accepts it.

**The cause.** Go's decoder skips line breaks, and the generated parsers do not.

**The fix.** The second pass over a body that they reject, which drops null fields, also drops the line breaks in keys, names and values.

**The test** is `base64_may_have_line_breaks` in `crates/etcd-api/src/json.rs`.
