# A lost referrer was listed with size 0, or omitted

**Found by:** a model's independent test of earlier leads.

**Symptom:** The list of referrers answered 200 with an empty descriptor. With a filter, it had no entry.

**Cause:** The list encoded the stand-in for a manifest whose bytes are lost.

**Fix:** It answers 500 and names the referrer.

**Cost:** The list fails until that referrer is pushed again or deleted.

**Tests:** `TestListOfReferrersReportsALostOne`
