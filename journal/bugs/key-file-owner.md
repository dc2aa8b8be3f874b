# `keys remove` as root left the key working

- **Found by** a model tester, with the manual's install.
- **Symptom.** The key file then belonged to root, with mode 0600. The node kept its previous keys, and could not start again.
- **Cause.** An atomic replacement renames a new file over the old one, and took none of its attributes. Certificates and manifests had the same fault.
- **Fix.** Key files and certificates keep their owner, group and mode, or the command fails. Other files keep their owner.
  They still get mode 0600, because `cluster manifest` may write a secret over an unrelated, readable file. Access control lists are not kept.
- **Test.** `DurableFilesTest`.
