# Faults at the system's limits

Independent testers (models) found these on real processes with simulated accelerators, on sites of up to 10,368 nodes. **All are open.** Each has a row in [the known issues](../../docs/reference/known-issues.md), and a test that shows it in virtual time or by counting work.

| fault | cause | in its test | a mend to try |
|---|---|---|---|
| Wide dependencies stall every change. | Each command tells 1,000 jobs, and copies each one's whole list. | A command allocates 6.7 MB beside lists of 200, and 1.8 MB beside lists of 2. | Bound a turn by its effort. |
| A raised quota stalls the leader. | Jobs with no list of nodes count for no effort. | One round takes back 50,000 jobs. | The same. |
| A mass cancellation takes quadratic time. | Each page lists and sorts all that are left. | A page costs more the more are left. | Keep the order between pages. |
