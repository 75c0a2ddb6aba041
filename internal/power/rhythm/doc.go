// Package rhythm learns a job's cycle of compute and exchange from its sensors,
// and predicts its next edges. It decides nothing about power.
//
// The exchange's draw is the level under which most energy could be handed back, so dips between
// micro-batches are as a rule too brief or too shallow to count. A far longer quiet that comes seldom
// is a pause, such as a checkpoint. Compute is measured in work, which is speed integrated over the
// limit, so its end is predicted however the limit moves. Every prediction starts from the last edge
// seen, and has a standard deviation. The hook's marks count only where the draw shows no rhythm,
// or shows it only roughly.
//
// Each compute phase also shows how long the work took under the limits that it had. A family of
// smooth, concave speed curves is weighed by how well each explains that, and their mean is used.
// While the slope at the job's limit is in doubt, the limit is moved up and down to probe it.
package rhythm
