# The store key without a host key

`pallas device` must start unattended from a credential and a data directory. Without `--key-file`, its store key lies beside the store.
Other users of the computer cannot read either. A thief of the disk can read whatever the program reads to start, so no default protects against one.

| Option | Why not |
|---|---|
| Wrap the key under the credential | That is on the same disk, and a revoked device that returns with a new invitation would lose its pending writes |
| Generate a key file elsewhere | The same disk again, and a moved data directory or one missing file would lose them |
| The desktop's keyring or a TPM | Headless computers lack the first, which also needs a login. A replaced mainboard would lose them with the second |
| Require a key | Chosen on Android and iOS, which always have a keystore. Elsewhere it would end up in a file beside the store |
