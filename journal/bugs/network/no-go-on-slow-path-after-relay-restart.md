# A restarted relay left a slow path out of its plans

Found by an independent model's test of 90a28ee. One of 8 towers was 100 ms further away. Ten seconds after another tower's relay had
restarted, admitted decisions across that path ended NO-GO without loss. In the simulator that was all of 10.

**Cause.** A path counts from five samples on, and the first measurement probes only the four nearest relays. Other links had one
sample for each keepalive.

**Fix.** A relay probes a link to another tower whose history is too short, if it has a slow sample. Until it has five samples,
the fastest one counts if it is an outlier.

**Attempts.** The probes alone left 9 or 10 of 10 decisions NO-GO in the first second after the relay was ready. Probing after a sample that was
one standard deviation slow also probed usual paths, and the mean of `TestBackupHubRaisesMeanGoRate` fell from 0.277 to 0.248, below its limit.
That may be chance, since its seeds vary more. With four standard deviations its GO rates are unchanged.

**Cost.** About five probes on each such link, within the share of keepalives. One delayed first sample lengthens plans until the next arrives.

**Test.** `TestGuaranteedPlansCoverDelayToDistantTowerAfterRelayRestart`.
