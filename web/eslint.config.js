// Run from the repository root (see package.json), so patterns are relative to it.
import js from '@eslint/js';
import globals from 'globals';

const HTML_SINKS = ['innerHTML', 'outerHTML', 'insertAdjacentHTML', 'srcdoc'];
const BROWSER_FILES = ['web/sdk/**', 'web/host-client/**', 'web/pages/**'];

export default [
  { ignores: ['**/target/', '.dist/', 'web/test-results/'] },
  js.configs.recommended,
  {
    rules: {
      eqeqeq: 'error',
      'no-var': 'error',
      'prefer-const': 'error',
      'no-restricted-properties': [
        'error',
        ...HTML_SINKS.map((property) => ({ property, message: 'Use textContent: user input must stay text.' })),
      ],
    },
  },
  { ignores: BROWSER_FILES, languageOptions: { globals: globals.node } },
  { files: [...BROWSER_FILES, 'web/test/**'], languageOptions: { globals: globals.browser } },
];
