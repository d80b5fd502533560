import javascript from '@eslint/js';
import globals from 'globals';

const htmlParsers = ['innerHTML', 'outerHTML', 'insertAdjacentHTML', 'setHTMLUnsafe'];

export default [
  javascript.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: {
      eqeqeq: 'error',
      'prefer-const': 'error',
      'no-shadow': 'error',
      'no-restricted-properties': ['error', ...htmlParsers.map((property) => ({ property, message: 'Use createElement.' }))],
    },
  },
];
