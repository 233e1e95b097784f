# An OIDC rule named `.` could not be removed by name

**Found by** a model's independent test of the clients.

**Symptom.** `oidc rm .` got a redirect. Only the rule's ID removed it.

**Cause.** The name is a segment of the route, and the router cleans `.` and `..` and takes `%2F` alone for a trailing slash.

**Fix.** `oidc add` refuses these three names. An existing rule is still removed by its ID.

**Test.** `TestRuleNameThatNoURLCanAddressIsRefused`
