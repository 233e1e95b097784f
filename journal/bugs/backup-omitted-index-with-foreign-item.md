# A backup omitted an index with an absent foreign item

- **Found by:** A model's independent test of the operator's tools.
- **Symptom:** Each `backup create` of an intact cluster exited with 1, and omitted an index that lists an absent blob with `urls`.
- **Cause:** The backup accepted that absence only for layers, although the registry also does for the items of an index.
- **Fix:** Both use one check.
- **Test:** `TestIndexWithAnAbsentForeignItemIsRestored`
