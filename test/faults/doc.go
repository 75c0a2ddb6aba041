// Package faults searches for broken promises. It is all tests: each seed draws a
// small site, runs the product's own controllers, agents and guards on it in
// virtual time under job churn and a storm of faults, checks the promises
// throughout, then heals everything and requires progress. TestRatedSearch does the
// same on a feed with a short-time rating, and meters the draw and the ballast. TestUpgradeSearch
// does it while the controllers go from an earlier release to this one. TestLimitSearch judges the
// true draw against what the API calls in force or met, while nodes change their states and backups are restored.
// TestWitnessSearch has long outages and dead nodes, and judges the jobs that start again with no word from a node.
// TestRestartSearch strikes gangs on a site with a full queue, and judges the room that they hold and their spares.
//
//	go test ./test/faults -v -run Search -timeout 0 -seeds 100000
//
// A failure prints its seed. To replay it and see what happened:
//
//	go test ./test/faults -run TestSearch -seeds 1 -seed SEED -story
package faults
