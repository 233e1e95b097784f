# A failed completion revealed the hash of another token's file

A review of [range parts](../multipart-cost.md) found this. It was never released.

A token with `link` may read any content whose hash it knows. If it knew one part of another token's object, such as a public first 8 MiB, its upload got a range of that whole object. Any failure to read
the range in a completion then named the whole by its SHA-256, in the S3 error's message: `open content 6aea…`, each host's blob key, or the path of the source link. With that hash, the token could link and read all of the object.
It took a failed read, for example during an outage of hosts.

Many layers format those messages, so `volume.RedactSource` replaces the hash where a range is read. The text names the part instead, whose hint leads an operator to the source.

`TestFailedConcatenationDoesNotRevealTheHashOfTheSource` deletes the fragments. `TestFailedChecksumOfAPartDoesNotRevealTheHashOfItsSource` covers the other reader of a range.
