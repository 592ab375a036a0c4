# A repeat was answered before its key was on disk

**Found by.** Reading `bindKey`.

**Symptom.** A member with a full disk returned another member's decision for a key after 1 s. If it then crashed, it accepted the same key with another action text.
It did so without a crash too, as soon as its disk worked and before the queued write ended, since the search for the key read only the disk.

**Cause.** The wait for the write had a timeout that ended in success, so that a faulty disk would not hide an open decision. A full queue of keys dropped the write silently.

**Fix.** A repeat succeeds only once no write of its key is outstanding. After 1 s it ends in `timeout`, which names the decision, so that stays visible. The search for a key also sees the queued writes.

**Rejected.** Indexing every record by the digest of its key needs no write, but makes each member refuse a key that only another station has used. Keys belong to one initiator.

**Test.** The script "a repeat is answered only once its key is on disk" of `TestActionScripts` in `station/engine`.
