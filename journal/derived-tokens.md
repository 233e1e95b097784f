# Derived tokens and OIDC rules

30,000 agents shared long-lived tokens, because a new token needed `admin` and left a record on every node. The designs
below were compared on paper; only the chosen one was built.

## Format

SigV4 sends a key ID and a signature, never the secret. A node must therefore compute the secret from what the request names.

| Option | Result |
|---|---|
| A signed JWT as the bearer | S3 clients cannot send it. |
| Terms in `X-Amz-Security-Token`, as STS does | A third value to configure, for which Basic credentials have no field. |
| A key derived from the cluster secret | A rotation would end all jobs, and a revocation would need its own list. |
| A chain of HMACs, as in macaroons | Derives offline, but the ID and the work of a check grow with each step. |
| **Terms in the key ID; the secret is an HMAC of it under the stored parent's secret** | One record and one HMAC at any depth. No front end's authentication changed. |

The holder of the parent can compute the secret for any terms, so each check bounds the terms by the parent again. A derived
token cannot be revoked singly; that would need a record. With a key ID of 1,998 characters, awscli made a multipart upload and
a presigned URL.

Admission is keyed by the parent, or deriving would multiply a share. The cost is that jobs of one parent can delay each other,
as they did with a shared token. Idempotency keys are scoped by the derived token: siblings that both choose the key "1" must not
get each other's results.

## OIDC

A rule is a stored token whose secret is never shown, and an exchange derives from it. Revocation, distribution and admission
needed no new code. A token has one parent, so the grants of several rules cannot be united, and the job names its rule.

| A claim with a slash | Result |
|---|---|
| Substitute it | The branch `a` covers the prefix of the branch `a/b`. |
| Percent-encode it | Safe, but `acme%2Fapp` is not a valid repository name. |
| Always refuse it | `repository`, the most useful claim, is unusable. |
| **The rule states the number of segments, and a slash follows** | Different values give disjoint prefixes. Branch names of varying depth need another claim. |

go-oidc fetches the keys again for each JWT with a wrong signature, and otherwise never. The transport therefore limits fetches
to one a second, and the keys are dropped after 15 minutes. Its `Verify` reports a failed fetch like a wrong signature, so the
signature is checked first, to answer 503 instead of 401.

## cosign under an immutable prefix

cosign's `mutate.AppendSignatures` appends a layer to the manifest of `sha256-DIGEST.sig` and pushes the tag again; the
signature is in the layer's annotations. Exempting these tags would let a writer remove signatures. The registry instead checks
that the old layers are a prefix of the new ones, and moves the tag on the condition that its ref is unchanged. The namespace
accepts only that conditional form, so a node with a stale policy is refused. With cosign 3.0.4 and `--new-bundle-format=false`,
two keys signed and attested an immutable image, all four verified, and `attest --replace` was refused.
