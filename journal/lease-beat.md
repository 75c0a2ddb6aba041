# Sockets read on a beat, or a wake-up for each datagram

## The problem

At c5e4e74 an allocator spent 44 µs of processor time on a request at 15,000 a second, and 57 on a busier machine. The ledger's own work is about 1 µs. It cost nearly the same at twice the rate,
which showed that most of it was waking threads. Go's poller woke one for each datagram that came or went, and each ping passed through three goroutines.

Every figure here is live, on loopback, on an AMD EPYC virtual machine of 32 cores, and is the range of three runs. The accelerators are simulated.

```sh
go run ./tools/site -nodes 4920 -feeders 6 -controllers 3 -queued 0 -seconds 32 -settle 17 > full.json
splay bench full.json --out run --allocators 3 --agents-per-process 700    # on 10 cores
go run ./tools/site -nodes 40 -feeders 1 -controllers 3 -queued 0 -seconds 25 -settle 5 > idle.json
splay bench idle.json --out run --agents-per-process 40                    # on 4 cores
go run ./tools/echo
```

## The roofline

`tools/echo` has the same sockets, beat, cipher and sizes, and does nothing else. It spends **7.6 to 8.2 µs**. On loopback a sender also pays to deliver its datagram and to wake the receiver, which a network card would spare it.

## Both ways

Both are in `datagram.Watch` since 85c288c. To get one alone, set `busyRate` to 1e9 or to −1.

| | c5e4e74 | wake for each | always a beat of 2 ms | **a beat only when busy** |
|---|---|---|---|---|
| full: µs for a request | 44.3 to 44.7 | 29.9 to 31.1 | as on the right | **21.2 to 22.5** |
| full: round trip, p50, ms | 0.7 to 1.6 | 0.3 to 0.4 | | 2.2 to 2.4 |
| full: round trip, p99.9, ms | 11 to 24 | 5.6 to 6.5 | | 7.2 to 9.1 |
| full: goodput | 0.9713 to 0.9720 | 0.9686 to 0.9701 | | 0.9685 to 0.9700 |
| idle: a controller's part of a core | 6.2% | as on the right | 4.8 to 4.9% | **4.4 to 4.6%** |
| idle: round trip, p50, ms | 0.21 to 0.23 | | 1.1 to 1.2 | **0.19 to 0.20** |

The goodput of c5e4e74 is of other control code, and these runs are too short for a swing. A beat saves over a quarter on a full site, and shows no cost in goodput. On an idle site it saves nothing and adds a millisecond.
So a server keeps the beat only above 3,000 datagrams a second. Packed agents send in bursts, which flatters waking: nodes on machines of their own would wake a server more often.

## What each change gains

These ran three sites side by side, which makes each figure about a fifth higher than above. Replies still went one to a system call.

| each row adds to the last | µs |
|---|---|
| the sockets of c5e4e74, with the new codec | 43.2 to 44.7 |
| one goroutine for both sockets, which the poller does not know; the lock and the clock twice for a batch; no allocation | 31.1 to 31.3 |
| a beat of 1 ms | 27.4 to 28.7 |
| a beat of 2 ms in its place | 25.0 to 26.0 |

With the reflecting codec put back, the third row was 31.4 to 32.3, so the codec is worth 3.6 µs. Two later changes were not measured apart: `sendmmsg`, and reading a varint as one word.

## What is left

The target was 20 µs, and the goal 1.5 times the echo. **Both are missed.** This is a profile of one allocator, on a busy machine.

| | part |
|---|---|
| sending, of which half is delivery on loopback | 32% |
| levelling, of which three quarters is the plan of every claim each 10 ms | 22% |
| sleeping and waking | about 13% |
| the codec | about 9% |
| receiving | about 6% |
| the cipher | about 6% |
| the gate, the ledger, the bounds on what nodes say, and the driver | the rest |

The plan is the largest part that the echo does not have. Planning every 30 ms took a request from 21.2 to 23.3 µs down to 19.8 to 20.8, on a half-busy machine. That is not kept, since an earlier trial of it lost up to 0.006 of goodput on one site.

## How it waits

| way | |
|---|---|
| `nanosleep` without telling Go's scheduler | The first trial. It keeps its processor, so it starves Raft where there is only one, and it cannot wait for a socket on an idle site. Not kept. |
| `time.Sleep` | Each new timer wakes the thread in the poller, and each that fires wakes a second one. Read in the runtime's source, and not built. |
| an epoll of our own, with a timer and the sockets in it, for which Go's poller waits | One thread wakes. It works with one processor, and a socket is heard only while it is armed. **Kept.** |

Other workers are still woken for a backlog. At first that meant a request that had waited two beats. On a busy machine every preemption then woke them, and they did a quarter of the work. It now means four full batches in a row.
