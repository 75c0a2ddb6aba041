// Promisecheck drives uneven load through a cluster's public API while controllers and
// agents fail, records what every client sent and got back, and judges that record
// against splay's promises. It shares no code with the fault search or with the verdicts
// of splay bench.
//
//	go run ./tools/promisecheck
//	go run ./tools/promisecheck --controllers c1:7600,c2:7600,c3:7600 --credentials site
//
// The first form starts three controllers here, and kills, freezes and wipes them. With the
// second, you inflict the controllers' faults. That cluster must be newly founded, since the
// check changes its caps and its wiring, and enrols simulated nodes; list also any controller that you mean to
// add. Afterwards, say when no majority could be reached, in Unix seconds on this machine's
// clock, from after each fault was in place until before you began to undo it:
//
//	go run ./tools/promisecheck --judge OUT/record.json.gz --outages 1799161573.2,1799161576.2
//
// The script namespaces, beside this file, inflicts power cuts and partitions on one machine.
// The exit code is 0 if no promise broke, 1 if one did, and 2 if the run could not be completed.
// A check that had nothing to go on says "untested".
//
// # The scenes
//
// The above is the scene power. The others give each controller and node a network namespace, so they need root and
// a network of their own. They deal the blows of storm.go in an order that --seed gives: processes are killed and
// frozen, links are cut both ways and one way, a node loses its power, and a controller gets an old or an empty disk.
//
//		unshare --net promisecheck --scene gangs --seed 2 --duration 6m --rate 150 --allocators 2 --falsify
//
//	  - gangs: gangs with spares, with witnesses and with neither, which crash, are requeued and are warned of their stops.
//	  - standing: the load of power, with its cuts and wirings, on a sealed site whose nodes stand. The seal is off at times.
//	  - corridor: the load of gangs on such a site, under a grid's limit and curtailments.
//	  - teams: four projects that borrow and reclaim, whose users have secrets and pry into each other's jobs.
//
// A run needs about a processor and a half. Every directory above --out must let any account pass.
//
// # The checks
//
// Each is named after its promise, and says what would break it.
//
//   - 1 cap: at some instant the floors, the grants and the allocations that are not lent pass
//     a cap. A cut counts from when the operator hears that it is in force.
//   - 1 wiring: the same for any of five levels of named limits, whichever source is lost then.
//   - 1 lease: a grant is good for over 500 ms, or is held 500 ms into an outage. Or more than
//     the allocation outlasts a lease, or an allocation rises in an outage.
//   - 1 lapses: a lease runs out with no outage and no fault of its node, on a machine that is running.
//   - 1 draw: the draw passes the rating's ratio or energy, or with no rating the grants.
//   - 1 floor: a node with no lease draws more than its allocation, or has none and burns ballast.
//   - 2 kept: an acknowledged job is missing or doubled, a retry names another job, a
//     refused job exists, or a submission never gets an answer.
//   - 2 ran: a job never ends, ends for no cause, is done though a rank never finished,
//     or runs twice at once.
//   - 3 budget: a job starts, and the running ones could not all compute at the least
//     level under the site's cap. After a cut, an urgent job may take the place of its victims.
//     Only a preemptible job may start on the watts that measured jobs are said to leave.
//   - 3 majority: within an outage a change is acknowledged, a read is not marked stale,
//     or after the first second a command begins.
//   - 5 jobs, offsets, caps: an object's history is not linearizable. A stale read counts
//     as if it were called its stated age earlier, so a false age breaks it too.
//   - 5 grants: a node did not hold the grant that was read at any instant of the read.
//   - 5 marks: a strict read is stale, a stale one is not marked, or a page hides a stale row.
//
// The scenes add these:
//
//   - cards: two tasks have one accelerator at once.
//   - stops: an attempt ends for no cause that the documents name. An outage of the controllers is none.
//   - notices: a SIGTERM comes with no file of notice, or one that was foreseen comes with no warning or a late one.
//   - restarts: after a crash a sound rank moves, or another job gets its node.
//   - recovery: a gang with a spare does not start again while a node stays silent for 32 s or more.
//   - in force: the grants pass a cap that a fresh read says is in force.
//   - standing: a node still has a lease once the site is calm.
//   - grid, curtailed: the true draw passes the grid's limit, or a curtailment.
//   - projects: a project's tasks pass its guarantee or what it may borrow.
//   - reclaim: a job within its guarantee waits for long while nothing fails.
//   - privacy: an answer or an error names another project's user or job.
//   - secrets: a task gets an old secret or another user's, or an answer or a file has one in the clear.
//   - trespass: somebody else cancels, signals, requeues or enters a job, or reads its output.
//   - revoked: a revoked token makes a change, or keeps its session.
//
// It does not check the swing of a site that is not sealed, a store, images, sign-in, wrong clocks,
// whether a hang is found, nor admission against a feeder's cap.
// Its load uses little of a rating, so the search in test/faults is the stronger test of that.
//
// Given one of splay's commands in place of flags it is splay, which is how it
// starts agents and controllers.
package main
