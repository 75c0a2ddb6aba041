# A stranger's reading

The aim is that a newcomer can follow a cut through the code, and can add a kind of bound in at most five files. I had not seen the code, and began at 97e0659a with the README, `CONTRIBUTING.md` and the packages' comments.

**The bound took six files.** The five that the recipe names passed my first test, but let a job start that the same figure as a cap keeps waiting.

## The path of a cut

| step | where, under `internal` |
|---|---|
| `splay cap set` calls the API. | `capSetCommand` in `cli/remote/site.go` |
| The API proposes a command, and Raft commits it. | `SetCap` in `daemon/api/site.go`, then `Controller.Propose` |
| The applier lowers `Book.Cap`, and leaves `Book.InForce`. | `setCap` in `cluster/state/power.go`, then `ForceCap` in `power/lease/lowering.go` |
| The Book is copied to the lease loop. | `updateHost` in `cluster/controller/host.go` |
| The leader opens recounts with smaller shares, through the log. | `Steward.Plan`, called in `power/allocator/leader.go` and proposed in `cluster/controller/leader.go` |
| Each feeder's primary answers its nodes with fewer watts. | `give` in `power/allocator/serve.go` |
| The agent splits them, and the guard writes the limits. | `power/agent/split.go`, `Guard.Order`, and `SetLimit` in `daemon/nvml` |
| The node hands the watts back once its cards read lower. | `power/agent/cut.go` |
| The recounts end, and `Book.InForce` falls. | `Ledger.Recount`, then `Book.Apply` and `settle` |
| The API has watched the state for up to 5 s, and answers. | `Row.InForce`, which asks for `Book.Confirmed` |

## What confused me

1. **Nothing gave that path.** Each package explains itself well, but I found the steps between them by searching. The hardest gap follows `ForceCap`, which only stores a number. The Steward finds it later, on another loop, and lives in `allocator`, where I had expected `controller`.
2. **`Book.SetCap` is not what `splay cap set` calls.** It refuses a cap under the floors, so I thought that the command does. The API always sets `Sheds`, which leads to `ForceCap`.
3. **`Book.InForce` is not what the command calls in force.** That is `Row.InForce`, which goes by `Confirmed`, and so also waits for unseen accelerators and dead nodes. `Ordered`, `Cap`, `InForce`, `Kept` and `Confirmed` are explained in separate files.
4. **`WatchCap` starts no watch.** It returns a function, `tryCut`, which must be called after the order and cuts nothing. The recipe's "inside a WatchCap" made sense only beside `setCap`, which is in `power.go` and not in the file that the recipe names.
5. **A bound cannot be a plain field of the state's head.** Allocators see only the Book, which is a part of the head. The recipe gives the right place, but does not mention the field's three tags.
6. **Admission needed no change, and I could not see why.** `RoomUnder` reads only `Book.Cap`. The answer is in `resolve`, which folds the lowest bound into that field, and which the formula on `Lowering` leaves out.
7. **"Never subtract floors from a cap by hand" made me think that all code asks the table.** Some still reads `Book.Ordered`, which is the cap alone. That cost the sixth file.

The worked figures in `bounds`, the four steps of a recount, and the timelines in `cut.go` and `unseen.go` each saved me a search.

## A cooling limit

I added a limit on the whole site, on a branch that was thrown away. It came to 26 added lines and 4 removed, without the tests.

| file | why |
|---|---|
| `power/bounds/kind.go` | The kind, its name and its enforcer. |
| `power/lease/book.go` | The stored figure. |
| `power/lease/bounds.go` | Its row, and the method that sets it. |
| `cluster/state/command.go` | The command. |
| `cluster/state/apply.go` | Its case in the applier. |
| `cluster/state/overdraft.go` | `CurtailedOverdraft` took all that lies between the ordered cap and `Book.Cap` to be a curtailment's doing, and let starts use it. It must go by the lowest standing bound. |

The tests simulate four nodes of eight accelerators under a cap of 60 kW. In the first, three jobs run, 27 kW is ordered, and a fourth job is submitted. It passed at the first try, with five files.

| order | granted in the end | grants under 27 kW after | confirmed after | the fourth job |
|---|---|---|---|---|
| none | 52.8 kW | never | never | runs |
| a cap | 26.9 kW | 0.32 s | 1.2 s | waits until the order is lifted |
| a cooling limit | 26.9 kW | 0.32 s | 1.2 s | waits until the order is lifted |

I wrote the second after searching for the readers of `Book.Ordered`. Four jobs run, 25 kW is ordered, and a curtailment then asks for 24.5 kW. One job ends, and another is submitted. The grants ended within the curtailment in every case.

| order | a start may overdraw by | the new job |
|---|---|---|
| a cap | 0.5 kW | waits |
| a cooling limit, in five files | 7.5 kW | **starts** |
| a cooling limit, in six files | 0.5 kW | waits |

This is no bug in the product, which has only one such bound on the site.

## What the count leaves out

- `TestEveryCommandLeavesAnEventOrSaysWhyNot` fails until the command has an event, which is a seventh file. The other tests of `state`, `codec` and `test/layers` passed with the five.
- An operator would also need a check of the figure, a subject for tickets, a call of the API, a command, and the limit in the status.
- Three more places go by the cap alone: `Book.Hurries`, `countIdle` and `beneathCap`. They concern silent nodes, machines that wait on a sealed site, and the top of a curtailment's ramp. I read them and did not test them, so a limit that is fit to release may need three more files.

If those four places asked for the lowest standing bound, five files might be true. I changed no code. `CONTRIBUTING.md` now has the path, and the comments of `lease` and `bounds` have the rest.

An independent reader (a model)
