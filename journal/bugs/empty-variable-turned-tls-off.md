# An empty variable overrode the configuration file

**Found by** a model's independent test of the configuration.

**Symptom.** With empty `DEDUPVOL_TLS_CERT` and `DEDUPVOL_TLS_KEY`, a node served plain HTTP. An empty `DEDUPVOL_ZONE` removed its zone.

**Cause.** The flag library takes an empty variable as a value for strings and Booleans.

**Fix.** For all commands, a blank variable counts as unset.

**Test.** `TestBlankVariablesOverrideNothing`.
