// Package hold joins splay to Slurm. [Gate] lets each job that Slurm has placed start once its watts are reserved.
// [Nodes] tells Slurm of the nodes on which jobs would crawl, and of the time that jobs lose there.
//
// Nothing here keeps a promise: a job that gets past the gate is admitted, or not, as its nodes report it.
// The Kubernetes connector shares [Reserve], [AnswerLasts], [Budget], [BySite] and [Why].
package hold
