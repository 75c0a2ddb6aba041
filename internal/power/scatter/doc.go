// Package scatter measures how far jobs are in step, and plans the least delays
// that spread them. It only proposes offsets, and never touches power.
//
// Give job i a swing sᵢ, a duty d, and a phase θᵢ that turns once a period. The order parameters
//
//	Rₘ = |Σ sᵢ·exp(i·m·θᵢ)| ÷ Σ sᵢ
//
// are 1 when the jobs form m evenly spaced clusters, and about U ÷ Σ sᵢ by chance. Harmonic m of
// the draw has the amplitude Rₘ · Σ sᵢ · 2·|sin(π·m·d)| ÷ (π·m), which falls only as 1/m: five
// clusters leave R₁ to R₄ at zero, and can still swing by 6 U. So the planner acts on the summed
// waveform, which holds every harmonic at its true weight. Jobs that pause every n-th cycle can be
// spread over the cycle and still pause together, so their phase is taken on the long period.
//
// A throttle that lags by τ makes harmonic m of a period T grow as −sin(2π·m·τ ÷ T), which first
// turns positive at τ = T ÷ 2m. A phase, unlike a draw, can be carried forward. So the planner takes
// dated phases, and lag costs it some precision but never its sign.
//
// Only jobs of nearly one period are planned together, since unequal periods drift apart by
// themselves. Each job gets a slot on the circle as wide as its swing, and falls back to the first
// that is free. All cohorts share one pace, because a delayed job draws little. Each job has a
// credit of delay, which bounds what a planner that is misled, or not obeyed, can cost it.
// Orders are committed through Raft, so a new leader knows which are under way.
package scatter
