# A member that was down during a cancellation stayed pending

**Found by.** An independent model's test on real processes.

**Symptom.** A member crashed after its yes in an order 20 minutes ahead, and another cancelled it. After its restart the member showed `pending` until the deadline, kept its equipment, and could not drain.

**Cause.** The route had forgotten the no. The cancellation did reach the member, but only a member that can still vote no looked at it.

**Fix.** A restarted member closes once the action's state shows that another has ended the attempt as cancelled, as it does for the route's no.

**Test.** The script "a member that was down during a cancellation ends the decision".
