# A restore left out the nested rule that protected its data

- **Found by:** A model's independent test of the fixes to restores.
- **Symptom:** A nested `--keep-last` rule was removed by mistake. A restore left it removed and exited with 0, and the
  enclosing rule deleted the restored files.
- **Cause:** [An earlier fix](restored-files-expired.md) assumed that the absence of a rule deletes nothing.
- **Fix:** The rule is restored if it may keep something that the enclosing rule deletes, and the data is beyond that
  rule's age too.
- **Cost:** A restore cannot tell which of two such rules is wrong. It sets the backup's, as the last release did, and
  warns.
- **Test:** `TestRemovedRuleIsRestoredIfItLimitsTheEnclosingRule`.
- **Open:** A wrong nested rule with the longer age is therefore set again even if the enclosing `--keep-last` keeps its
  data, and deletes that data one age later. `--no-policies` avoids it. Expected failure:
  `TestRemovedRuleStaysRemovedIfTheEnclosingRuleExemptsItsData`.
