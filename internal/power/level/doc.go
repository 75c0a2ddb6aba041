// Package level decides who gets a feeder's watts. It only proposes; package
// lease alone keeps the sum of the grants under the cap.
//
// A level is a power limit as a part of the accelerator's peak. A feeder has one
// level, and each job's limit is that level plus a shift for its priority and for
// the work that a watt buys it. The level is the highest that meets three bounds:
// the grants cover the limits, the expected draw stays under the draw target, and
// the draw stays inside the band that the swing budget allows. What would fall
// out of the bottom of that band is filled with ballast.
//
// # The level
//
// Each request says when the node's jobs will next hold and draw their watts, so the level is
// the one that fits the next moments. The expected draw is corrected by the nodes' readings,
// but more slowly than most cycles, so that the correction cannot pull jobs into step. Under a
// rating, the draw target is the cap less the sensors' stated error, and the rating carries the
// wobble about it. Watts that are left over are lent to resting jobs.
//
// # The fill
//
// The level sets what a job draws while it computes, c. The fill F sets its least draw,
// between c and its resting draw r:
//
//	least draw = r + F × (c − r)
//
// So ballast only replaces a draw that is missing, and a fill of F narrows all that the jobs can
// do to 1 − F of their swing. The feeder takes the highest level, and then the lowest fill, with
// which the draw stays in the band even if its forecasts are as wrong as they have lately been.
// A giant job, a sweep in step, a shared checkpoint and the moments after a stall are all this one case.
//
// # Stalls
//
// When every job stalls, the draw falls at the sum of each job's swing over its period, which can
// use up the budget before any reading shows it. There are three answers, and the cheapest that is
// enough is used. The fill costs nothing until the fall is seen. A node that stands in writes a least
// draw ahead, to act just after its job is due to start, and clears it once the start is seen.
// A cushion is a small standing fill on the quickest jobs, which burns all the time.
package level
