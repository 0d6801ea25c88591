# Loopback listeners accepted any `Host`

An independent model tester sent the headers that a browser sends after DNS rebinding, and could list chains and use the admin listener.

**Cause.** Such a request counts as same-origin, and nothing checked the host name.

**Fix.** Without TLS, and unless `authentication` is `"none"`, a loopback listener admits only loopback names, and the API also the host of its own `api_address`.
`cairn web` does the same. Health checks and metrics stay public.

**Test.** `TestLoopbackListenerRefusesAForeignHost`.

**Cost.** A proxy that passes on another `Host` needs `authentication = "none"`, as the manual already said, or must rewrite the header.
