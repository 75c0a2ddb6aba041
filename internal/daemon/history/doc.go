// Package history records the site's draw against its limits, and reads that back as series and as a report for the grid.
//
// Everything is a series of readings, each with the limit that was in force: the site's draw, its swing in a window,
// a meter, a feeder. The leader judges each reading as it comes, and adds it to a tally of its minute, of its ten
// minutes, of its hour and of its day. A tally has the extremes and the excursions, so a coarse one hides nothing that a
// fine one shows. A reader covers a period with the coarsest tallies that fit, and with single readings at its ends.
//
// The tallies of one interval are stored as pages in package archive, and stored again as they grow. A page has only
// one writer, so leaders never overwrite each other, and a reader merges all the pages of an interval.
//
// A reading covers the time since the one before, if that was recent. Any other time is a gap. So a gap is never
// written down, and whatever loses records, be it an outage, a lost disk or the bound on space, shows as one.
package history
