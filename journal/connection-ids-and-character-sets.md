# Connection ids and character sets

## KILL across routers

Ids started at 1 on each router. A driver sends `KILL QUERY` on a second connection, which a load balancer passes to any router, so
a timeout ended an unrelated query. The protocol has 32 bits for an id, and routers have no connections to each other.

| Option | Result |
|---|---|
| Random 31-bit ids, and a broadcast | With 1.2 million connections, one `KILL` in 1,800 also hits a second one |
| A stored counter of router prefixes | 14 bits wrap after 14 restarts of 1,200 routers, and a router cannot start without a controller |
| Each router claims a prefix with a long poll, which also delivers its requests | Chosen. No replicated state. A contested prefix refuses the `KILL` |

Cached plans allocate nothing, and a context for each statement would. So a connection keeps one context and replaces it after a
cancellation. In a profile of the order mix, `StartStatement` is 0.6% of the router's samples.

## Character sets

A client that logs in with `gbk` escapes values for it, and the router read them as UTF-8: SQL injection.

| Option | Result |
|---|---|
| Refuse every login but UTF-8 | The `mariadb` client sends `latin1` without a UTF-8 locale, as in cron jobs and containers |
| Convert `latin1` in both directions | Clients send binary values as strings, and converting those would corrupt a `BLOB` |
| Convert results, refuse non-ASCII input, and refuse other character sets | Chosen |
