# How a surge rating reaches the nodes

A node under a rating sets limits above its grant, and has a bucket of joules. So a rating is power, like a share, and a lower one is not in force until no node can be using the old one. This was decided by reasoning;
the search in `internal/power/allocator` checks it after every event, and two planted bugs show that it can fail.

| option | why not, or why |
|---|---|
| Send the ordered rating with every reply | A server with an old Book goes on extending leases, and nothing says when the last of them has gone. |
| Lease the bucket as a second quantity | It needs a second ledger, and its own recount. |
| Put it on the feeder's epoch | The recount already proves that no older lease is left. The Book works the rating out as it applies an open, so the stored steps did not change. **Kept.** |

A bucket must be a part of the cap that does not move with the grant, so it goes by floors: cap ÷ floors, rounded down to a sixty-fourth. That factor falls as nodes enrol, so it too waits for a recount, and keeps the same room for
further enrolments as the shares do.

Two orders are unsafe even so. A cut that brings a higher rating would multiply the old grants, so the rating waits for the cut. A raise that drops the rating would put the new watts beside the old rating, so no share rises meanwhile.

Keeping the rating when an order does not mention it is friendlier for a raise, but a raise to the breaker's own limit must not inherit 1.25 times. So every order states its rating, and the command says when one was lost.
