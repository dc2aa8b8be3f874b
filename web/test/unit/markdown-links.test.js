import assert from 'node:assert/strict';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { findBrokenLinks } from '../../lint/markdown-links.js';

test('reports exactly the links whose file or heading is missing', (context) => {
  const directory = mkdtempSync(join(tmpdir(), 'fairbuzz-links-'));
  context.after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, 'b c.md'), '# Use `a_b`, 0.3\n## Größe\n## Größe\n```\n# comment\n```\n');
  const lines = [
    '# Title',
    '[a](#title) [b](b%20c.md#use-a_b-03) [c](b%20c.md#größe-1) [d](https://host.test/x) `[e](code.md)`',
    '[a](missing.md) ![b](missing.png)',
    '[a](b%20c.md#comment) [b](..) [c][reference]',
    '',
    '[reference]: #missing',
  ];
  writeFileSync(join(directory, 'a.md'), lines.join('\n'));
  assert.deepEqual(findBrokenLinks(directory, ['a.md']), [
    'a.md:3: missing.md does not exist',
    'a.md:3: missing.png does not exist',
    'a.md:4: b%20c.md#comment matches no heading',
    'a.md:4: .. is outside the root directory',
    'a.md:6: #missing matches no heading',
  ]);
});
