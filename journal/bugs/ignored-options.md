# Ignored options paid twice or in excess

**Found by** independent model testers.

**Symptoms.** The wallet accepted `--nonce` for the second party of a draft and gave that party a random nonce, so its order
could execute again. The SDK read `nonce: null` as "no nonce", so a repeated order paid twice. Go signed a `buy_drop` with
`MaxPrice` and `Creator` but without `HasMaxPrice` as a purchase at any price.

**Cause.** Each input had a path on which it was dropped without an error: the wallet compared the flag only with the first
party's nonce, `??` treats `null` like `undefined`, and the encoder writes only the fields of the selected layout.

**Fix.** `Operation.Validate` rejects every set field that the layout lacks, such as a `Reference` on a transfer. The SDK rejects
`null` in every option and operation field, options that are not an object, and unknown members of a step. The wallet rejects
`--nonce` for a later party, and `--lifetime 0`.

Inferring `HasMaxPrice` from a non-zero `MaxPrice` was rejected: a bound of 0 and creator 0 are valid, so it would fix only
some literals. `undefined` still selects a default, because the SDK's types have always said so.

**Tests.** `TestValidateRejectsFieldsThatTheEncodingOmits`, `TestWalletIgnoresNoOptionOfADraft`, and "null selects no default" in
`sdk/test/mistakes.test.ts`.

**Cost.** One pass over 24 field names for each signature. JavaScript that passed `null` for a default must pass `undefined`.
