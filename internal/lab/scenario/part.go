package scenario

// A Part is a job's accelerators on the node that has some index.
type Part struct{ Node, Accelerators int32 }
