package equipment

import "time"

// Urgency is the class of a request. A shared connection serves the highest first.
type Urgency int

// Urgencies.
const (
	// UrgencyBackground is for every request outside an execution window.
	UrgencyBackground Urgency = iota
	// UrgencySilentUnit replaces the higher ones for a unit that has stopped answering. Only a driver uses it.
	UrgencySilentUnit
	// UrgencyCheck is for the reads that precede a command.
	UrgencyCheck
	// UrgencyCommand is for a command. Only a driver uses it.
	UrgencyCommand
	// UrgencyPulseEnd is for the write that ends a pulse on time.
	UrgencyPulseEnd
)

// BackgroundDelay keeps a connection free after an urgent request, for the command that follows a check.
// After a request with no response, it lets the caller withdraw its other requests.
const BackgroundDelay = 10 * time.Millisecond

// Priority orders the requests on a shared connection: by Urgency, then by a PromoteAt that has passed, then by DueAt.
type Priority struct {
	Urgency Urgency
	DueAt   time.Time
	// PromoteAt, unless zero, is when a waiting request goes ahead of the others of its Urgency.
	PromoteAt time.Time
	// PromotionSlack lets requests that are promoted up to that much later go first.
	PromotionSlack time.Duration
	// OnSend, if set, is called just before each request is sent.
	OnSend func()
	// IsAfterCommit lets a request of UrgencyBackground use the server's last IP address if its name does not resolve.
	IsAfterCommit bool
	// IsPoll means that no decision needs the request, so it must not make another one time out.
	IsPoll bool
	// FailsIfPreempted leaves it to the caller when to repeat a request that has yielded to a more urgent one.
	FailsIfPreempted bool
	// ShouldDefer, if set, is called once a repeatable request has the connection. If it returns true, the request waits and queues again.
	ShouldDefer func(address string, requestTimeout time.Duration) bool
}
