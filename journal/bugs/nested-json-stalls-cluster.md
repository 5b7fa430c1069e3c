# Nested JSON from a caller with no credential deferred windows

Found by the test of load and access at 0.5.0.

**How it showed.** A hundred sign-in requests of 16 KB to each voter, nested 8,000 deep, took 271 core-seconds and deferred 12 of 45 windows.

**Cause.** The search for nulls in lists decoded each inner list again, so its cost was depth times size. Every change's body went through it.

**Fix.** One pass over the tokens finds the required members and the nulls, and stops at a depth of 8. The body is decoded only if that pass accepts it.
The other decoders with an `UnmarshalJSON` of their own, a put's and a report's number, do not recurse.

**Tests.** `TestEveryRouteRefusesDeepJSONBeforeItDecodesAny`, `FuzzStatedMembersAgreeWithEncodingJSON`.

**Cost.** None: there were two passes before.
