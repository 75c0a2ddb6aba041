// Package sim runs the product's own controllers, allocators, agents and guards
// in virtual time, over a simulated network, disks, clocks and plant.
//
// No message arrives sooner than the network's delay, so time moves in windows
// of that length, within which processes cannot affect one another. The nodes
// are split into lanes, which may run side by side with each allocator and with the controllers. Each process
// has its own random stream and its own order of messages, so the records do not depend on how many workers there are.
//
// # What is modelled
//
//   - Each packet has the scenario's delay, jitter and loss. Jitter reorders datagrams, but not
//     Raft's streams. Telemetry reaches the leader late even from its own allocator.
//   - A message that is too long for one datagram is cut into parts, which are lost one by one.
//   - Each machine's clock starts up to 100 days from the others', and keeps one rate.
//   - A write is durable after 1 to 3 ms, and a crash drops those that are not.
//   - A paused process's timers stop, and a bounded number of messages wait for it.
//   - A call to a card returns when the plant says. Reading a sensor takes no time.
//   - Clients use the same network, and repeat a call at the next controller with the same key.
//   - At time 0 the controllers are up and the running jobs are placed, with every limit at its floor.
//     At the end all faults are undone, and a linearizable read finds which jobs are still known.
//
// Nothing is signed or encrypted on the way, and computation takes no time unless a
// test gives it a cost. Full socket buffers and late wake-ups show only in package bench.
//
// # From a test
//
// [World.RunUntil] and [World.At] move time. [World.Hit] and [World.Isolate] make faults and return
// their undoing. [World.Propose], [World.Read], [World.Submit] and [World.SetCap] act as clients.
//
// In [Run], a node that awaits no reply also goes on past the window, since it is then in the
// processor's cache. It stops before its sensors could show what the plant has yet to do, before
// any fault, and before a task of its own could end. So it does just what it would have done,
// though the meter counts its writes that much sooner.
package sim
