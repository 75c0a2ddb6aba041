# Digests that pin behaviour

## The problem

The sums of each bound's room are to be joined, and `state` is to be split. Neither should change any answer, but the tests check only what somebody thought to assert. A reviewer (a model) hashed the simulator's records of seven scenarios, and found that they reach 37% of `state` and 0.2% of `shed`.

## What was chosen

`tools/digests` hashes the records of seven scenarios, and whatever four test harnesses report through `test/digests`.

| corpus | `state` | `admit` | `shed` | `lease` | processor |
|---|---|---|---|---|---|
| the reviewer's scenarios | 37% | | 0.2% | | |
| eight seeds of each fault search | 62% | 73% | 74% | 93% | 17 s |
| 24 seeds, seven scenarios, and the tests of `state`, `admit` and `shed` that take notes | 89% | 98% | 91% | 94% | about 5 minutes |

`go run ./tools/digests -cover` gives the last row. Each test runs in a process of its own, and only those that gave a digest count.

| option | verdict |
|---|---|
| digests that are committed | Behaviour changes often and on purpose, so every such change would rewrite them. The tool builds both commits instead. |
| a hook in `State.Apply` | It would see every test, but would put test code in the applier. |
| hashing Go values by reflection | A moved or renamed field would change the digest. States and commands are hashed as they are stored. |
| one running hash for each test | Many tests take their cases in the order of a map. The notes are sorted first, and each command has its time in it. |

## What was shown

| trial | result |
|---|---|
| two runs, with `GOMAXPROCS` of 4 and 7 | all of about 1,300 digests are the same |
| `Exposure` and `drawableOnSite` renamed, in 69 lines of 20 files | all 1,319 are the same |
| a tie between two places for a job broken the other way, with `<=` for `<` | 41 of the 276 that were compared differ: four tests of `admit`, ten seeds of `TestSearch`, and `small.json` |
| `shed.orderTakes` raised from 500 to 501 ms | **none of the 71 digests of `shed` and `TestCurtailedSearch` differs** |

## What a digest does not pin

The last trial shows two limits. That constant is a threshold, so only an input between its two values could show the change. And it serves only an answer that no harness notes. A statement that runs is not always a statement whose result is noted. The digests hold what is applied, stored, granted and drawn, and the reasons of waiting jobs that a test asks for. They do not hold the answers that only a reader gets, such as the status and its advice. Those are pinned only by their tests, whose failure appears as a digest named `failed`. Before moving such a function, have its test call `digests.Note` with the answer, and commit that first.

A change to a test's own workload changes its digests too, so it belongs in another commit than the refactoring.
