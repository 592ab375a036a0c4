// Package timing keeps a member's timers for its decisions, and decides whether they can be trusted before and after
// an execution. A Monitor takes clock samples, RPC events and the progress of decisions, and returns an Output. It does
// no I/O and never calls back. docs/internals/time.md has the limits.
//
// # Timers
//
// All times of a decision are offsets from one value: its creation on the station's monotonic clock. The wall clock
// sets that value once, and the peers' clocks check it before every claim. So in a decision with GO, all members' timers
// were once within twice MaxClockError of each other, and no step of a wall clock moves them afterwards.
//
// Two faults remain. A reboot loses the value. A pause of a virtual machine stops the monotonic clock, which delays
// the timers. Neither can make timers early, which gives the central rule: a member follows the timers that are
// furthest ahead, and only by what is proven. A message that says "the decision is a old" proves an age of at least a
// on arrival, whatever its delay. So no network can move timers ahead of every member's, or reveal a threshold early.
//
// # Signs of a pause
//
// Comparing timers in every decision would cost messages in the square of the group. But a pause belongs to the
// machine, and the transport already compares monotonic clocks with the relay (package clockoffset). If the relay ran, it
// proves the pause. If it was paused too, it learns so from other relays, and its proof holds for each member that has
// kept pace with it. While such samples are unbroken and show nothing, the Monitor sends nothing. Otherwise it doubts all its timers at once.
//
// # One comparison for each peer
//
// The clock that a decision's timers imply is its creation time plus its age. Decisions that have seen the same steps
// and pauses imply the same clock, so a few ranges of decisions (type run) describe all that two stations share. The
// Monitor therefore has at most one call to each peer, and the reply counts for every shared decision. The request has
// the caller's ranges, so the exchange corrects whichever side is behind.
//
// A decision only says whose agreement it needs. One member of another tower ends the wait of execute. That member may
// have shared the pause, so after a sign of one all others are asked too (type scope).
//
// # After the execution
//
// A pause can fall between the last exchange and the execution. So each execution is unverified, on disk, until samples
// or a comparison from after it agree. Timers that prove to be behind by a lag L put the execution L later, less the
// pauses that provably began after it. A relay dates a pause for the members that shared it. If the rest puts the
// execution outside its window, the verdict is VerdictLate, or VerdictUnverifiable if other stations had agreed.
//
// # The threshold
//
// Messages hold only creation times and ages. Progress.DueAge is the member's own time of execution, which depends on
// the threshold, and times a message only once StageAllGo allows that, or in a rebooted member, whose level is fixed.
// Members compare creation times and not times of execution, so those may differ between them.
package timing
