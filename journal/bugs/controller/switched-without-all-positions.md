# `switched` although a position did not hold

**Found by.** An independent model's test of f96d07f.

**Symptom.** A member with only `require` reported `switched` with its earthing switch closed. Another did so for two devices that were never in position together.

**Cause.** Each `set` device was read back by itself until it first matched. `require` was not read back.

**Fix.** `readBack` reads all devices in rounds, and needs one round in which all match. A member that only requires a position fails as soon as the check at `execute` reads a violation, since the others have switched against it by then.

**Cost.** A member whose own breaker has moved reports `failed` if a required device is elsewhere. Read-back makes more requests.

**Test.** `TestViolatedRequirementIsAFailure`, `TestDevicesMustBeInPositionTogether`.
