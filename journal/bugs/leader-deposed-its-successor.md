# A leader deposed its successor

- **Found by:** Elections with the cause `restarted_voter` in clusters without a restart: 12 of 223 in a fill of 96 hosts.
- **Symptom:** A handover was followed by a further election two terms later, and the shard's writes waited for both.
- **Cause:** A voter that had voted for the successor answered the old leader's append with the new term, before the successor's request arrived there. The old leader took that for
  a recovering follower, and campaigned. Voters that knew no leader yet granted its pre-vote.
- **Fix:** For 3 s after it has asked a successor to take over, a leader does not campaign when it learns of the next term.
- **Limit:** The test shows the campaign. That it caused those elections follows from the terms in the logs. A later fill of 400 hosts had 3 such elections among 2,091.
- **Tests:** `TestLeaderDoesNotCampaignAgainstItsSuccessor`
