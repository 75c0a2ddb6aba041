package main

// corePackages are those whose coverage -cover measures. The corpus should reach three quarters of each.
const corePackages = "splay/internal/cluster/state,splay/internal/cluster/admit,splay/internal/cluster/shed,splay/internal/power/lease"

// scenarios are the published scenarios that take a few seconds each.
var scenarios = []string{
	"scenarios/small.json",
	"scenarios/small-site-sweep.json",
	"scenarios/live/rough-surge.json",
	"scenarios/live/stall.json",
	"scenarios/sweep/deep-cut.json",
	"scenarios/uneven/bad-cards.json",
	"scenarios/giants/grid-code.json",
}

// suite is a package whose harness takes notes. A new test that uses the harness joins the corpus by itself.
type suite struct {
	folder string
	// run and skip are regular expressions for the tests' names. Those that are skipped take too long.
	run, skip string
	flags     []string
}

var suites = []suite{
	{folder: "test/faults", run: "Search", flags: []string{"-seeds", "24"}},
	{folder: "internal/cluster/shed", run: "^Test"},
	{folder: "internal/cluster/admit", run: "^Test", skip: "PlacedExactlyWhere|AMixedQueueDrains|OtherwiseIdleSite|NoJobStarves"},
	{folder: "internal/cluster/state", run: "^Test", skip: "NoStartPassesTheNeeds|EveryReleasesLog|AnothersJobsDoNotFree|ADivisionThatDiffers"},
}
