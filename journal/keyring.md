# Where a ciphertext names its key

**Problem.** A rotation of the data key leaves batches, stripes, manifest pages and value files under several keys. 38 files took one
`&DataKey`, and no ciphertext said which key made it. Trying keys would confuse "this node lacks the key" with "corrupt", and
corrupt data is repaired or deleted.

| Option | Formats changed | Bytes | Verdict |
|---|--:|--:|---|
| An id in each container: batch, tail fragment, stripe record, register value, value file, genesis file | 6 | 8 in each, on every site | Phones of 0.4 store two of them as fixed types. Each reader must pass the id on to the decryption |
| A header on every ciphertext of level 5 | 1 | 20 in each batch and stripe | Every caller of `encrypt` needs the site's level |
| **A header only under a later key** | 1 | 0 until the first rotation, then 20 | Chosen |

The header is 12 zero bytes and an id of 8. A ciphertext of the first key starts with its nonce, a keyed hash, so it has that
prefix with a probability of 2^-96. Level 4 sites therefore write the same bytes as before, and `Keyring::decrypt` is the only reader.

**Stripe records have no key id.** Its only use would be to select the stripes to rewrite. A server rewrites only stripes that
it has (rule D3), so it can read their first 20 bytes.

**Fragment tags keep the first key.** A tag only says which fragment is damaged; the stripe's hash decides what counts, and a tag over
ciphertext reveals no record. With rotating tags, a spare that lacks the newest key would see every new fragment as corrupt, and
blame its holder. The cost: a stolen credential can still make a valid tag. Using it needs an unrevoked device, and nodes with a valid
credential are trusted anyway.

[rekey.md](rekey.md) describes the rotation itself.
