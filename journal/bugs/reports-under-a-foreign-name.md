# A web page could read a plain node's reports

**Who found it.** It was a warning in the manual at 363cd6d6.

**How it showed.** `GET /node` with `Host: elsewhere.test` was answered on loopback. A page whose owner makes its name lead to 127.0.0.1 could so read the reports, which name keys at the borders of segments.

**The cause.** Only requests that may change something were checked, by their `Origin`. A browser sends none with a `GET` to what it takes for the page's own server.

**The fix.** On a plain connection to a loopback address, a `GET` must name a host that no stranger can own: an address, a name without a dot, or one under `localhost`. Health checks and `/version` are exempt, since load balancers send any name.
torc's commands work under any name, because they add a header that begins with `Sec-`, which no page may set.

The keys were never within reach. Every route that gives them takes only `POST`, to which a browser adds `Origin`, and no browser speaks HTTP/2 in plain text.

Connections from the network are not checked. Those need `--insecure`, which already lets anybody there do anything, and scrapers reach such nodes by their full names.

**The test** is `a_plain_node_gives_no_report_under_a_foreign_host_name`.

**The cost.** A local proxy that passes a public name on to a plain node gets 403 for the page and `/metrics`, and has to send `localhost`.
