# An import took the decimal comma for the delimiter

**Found by** a model tester of import and export. Without a header, `card;Standard;1500,50` stored 50 under the key `card;Standard;1500`, and the header `Card,2027` became a card.

**Cause.** The only delimiter that gave two fields won, whatever the first field held.

**Fix.** A file without a header is refused if another delimiter splits its first key, or if that key is a recognized column name.

**Test.** `TestUnusableFileIsRefused`.
