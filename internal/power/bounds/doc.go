// Package bounds is the one table of all that bounds the site's draw: its cap, the feeders' caps, the named limits, the
// curtailments and the outage cap. It answers how much room a bound has for a named question, and whether the bound is in force.
//
//	room = the bound's figure − the terms that the question counts + the terms that it credits
//
// A [Row] is a bound, a [Term] is one sum over the nodes beneath it, and a [Question] lists terms. No other package sets a bound
// against the floors, and test/layers checks that. The invariant is that
//
//	every bound gives the same question the same terms, but for those that its [Kind] lists.
//
// A cap of 100 kW that a curtailment holds at 80 kW, with floors of 50 kW, failed accelerators that may draw 4 kW more,
// jobs that need 20 kW and leases of 25 kW, has
//
//	[AtFloors]     100 − 50      = 50 kW
//	[ToRise]       100 − 50 − 4  = 46 kW
//	[ForJobs]       80 − 50      = 30 kW
//	[ToAdmit]       80 − 50 − 20 = 10 kW
//	[ToLease]       80 − 50 − 25 =  5 kW
//
// The table is never stored. Its rows are made when they are asked for, and a [Source] works a term out only when a question
// counts it, so no answer costs more on a site with more bounds. Two files make the rows. lease/bounds.go has those that the
// lease table knows, which is all that an allocator has. state/bounds.go adds the named limits, the curtailments, and the terms
// that come from the records of nodes and jobs.
//
// # Adding a kind of bound
//
// For a second figure on the whole site, such as the rating of its cooling plant:
//
//  1. Add a [Kind] to kind.go, with [Recounts] as its enforcer.
//  2. Store its figure in a field of lease.Book, which is the part of the state that allocators see. Give it cbor, since and wire tags.
//  3. Add its row to SiteBounds in lease/bounds.go, and a method that stores the figure and calls followOrders.
//  4. Add a command to state.Command, and have state/apply.go call that method. Call Book.WatchCap before it, and
//     the function which that returns after it, as setCap does in state/power.go.
//  5. Look at the callers of Book.Ordered, which is the cap alone. CurtailedOverdraft in state/overdraft.go must go by the lowest
//     standing bound, or a curtailment lets jobs start over the new one. Book.Hurries, countIdle and beneathCap also know only the cap.
//
// The Book folds the lowest such bound into its Cap, which both the leases and admission read.
// So the grants come down to it, jobs are admitted under it, floors that it has no room for are refused, jobs are shed if it is
// under the floors, and its row says when it is in force. Like any order, the command then needs an event and a call of the API.
// A bound on some racks needs no code: it is a named limit of the wiring.
package bounds
