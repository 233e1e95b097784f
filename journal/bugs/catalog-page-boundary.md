# The catalog ended at a page boundary

**Found by:** a model's independent test of the connectors.

**Symptom:** With 999 repositories that start with a digit and one open upload, the catalog, `image ls` and `backup create`
omitted all later repositories. Retention uses the same walk.

**Cause:** The shared paths form a group with an empty name. When it was a page's last item, the result of parsing it was taken
for "no more pages".

**Fix:** The walk tests the listing's own cursor.

**Cost:** None.

**Tests:** `TestCatalogContinuesAfterAPageThatEndsWithTheSharedPaths`
