# A derived token's changes were logged as its parent's

**Found by** a model's independent test of tokens.

**Symptom.** The deletes and overwrites of all jobs had one token ID.

**Cause.** The log used the admission account, which derived tokens share.

**Fix.** It uses the token of the request's trace, as the access log does.

**Cost.** None.

**Test.** `TestChangeLogNamesADerivedTokenAndNotItsAccount`.
