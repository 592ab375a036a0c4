# A member's CPU time

An ordinary system call wakes the Go runtime's monitor thread, which costs two context switches in a process that is mostly idle. Calls on tmpfs and on
a controller's upgraded event connection cannot stall, so package `rawio` makes them without the scheduler.
