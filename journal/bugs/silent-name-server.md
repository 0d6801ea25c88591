# A silent name server turned two restarts into a halt

With host names as peer addresses and the first of two name servers silent, a restarted validator never reconnected. The resolver waits 5 s
before it asks the second server, `peer.dial_timeout` is 1 s and included the lookup, and no result was kept. Established connections
hid the fault until the second restart cost the quorum.

| Option | Result |
|---|---|
| A longer timeout | Every dial then takes 5 s, also the one that tells consensus at once that a leader's process is dead. |
| Look up once at the start | A replaced machine with the same name is never reached. |
| **Chosen:** each dial starts a lookup that outlasts it, and waits at most 0.1 s if it has an earlier result | With a healthy name server every dial still uses a current answer. With a silent one, a new process loses one lookup's time. |

A peer that has only been connected to has no earlier result, so the address of an authenticated connection serves as one. That also lets a restarted node
open its bulk connections while no name server answers. A wrong address costs only time, because TLS checks the key.

Both tests in `internal/node/peer/name_server_test.go` timed out after 20 s before the change (measured).
