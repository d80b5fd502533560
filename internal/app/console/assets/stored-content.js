// Shows images and lazy values. Stored bytes never become a document: only a raster image is decoded, and only into a canvas.

import { hasLazyValue, loadLazyValue } from './api.js';
import { loadInto, renderButton, saveBlob } from './components.js';
import { createElement } from './dom.js';
import { formatBytes } from './format.js';

/** @typedef {import('./navigation.js').Parameters} RowParameters */

const referencePattern = /^<lazy (binary|text), (\d+) bytes, sha256 ([\da-f]{64})>$/;

/** The first bytes of each format, as the API writes a binary string. SVG is omitted, because it can hold scripts. */
const imageSignatures = { jpg: /^0xffd8ff/, png: /^0x89504e470d0a1a0a/, gif: /^0x474946383[79]61/, webp: /^0x52494646.{8}57454250/ };
const signatureBytes = 12;
const maxCanvasSide = 1280;
/** A larger value is fetched only after a click. */
const maxAutomaticBytes = 8 << 20;

/** Settles after the last automatic fetch. They run in turn, since a browser has few connections, and a slow link delays each. */
let lastFetch = Promise.resolve();

/** @param {string} hexText */
function findImageExtension(hexText) {
  return Object.entries(imageSignatures).find(([, signature]) => signature.test(hexText))?.[0];
}

/** @param {Uint8Array<ArrayBuffer>} bytes */
async function renderImage(bytes) {
  const bitmap = await createImageBitmap(new Blob([bytes])).catch(() => null);
  if (!bitmap) return createElement('span', 'placeholder', 'This image cannot be decoded.');
  const scale = Math.min(1, maxCanvasSide / Math.max(bitmap.width, bitmap.height));
  const canvas = createElement('canvas', {
    role: 'img', 'aria-label': `Image of ${bitmap.width} × ${bitmap.height} pixels`, width: Math.ceil(bitmap.width * scale), height: Math.ceil(bitmap.height * scale),
  });
  canvas.getContext('2d')?.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
  bitmap.close();
  return canvas;
}

/** @param {Uint8Array<ArrayBuffer>} bytes */
async function renderBytes(bytes) {
  const extension = findImageExtension(`0x${[...bytes.subarray(0, signatureBytes)].map((byte) => byte.toString(16).padStart(2, '0')).join('')}`);
  return [
    extension && await renderImage(bytes),
    renderButton('Download', () => saveBlob(new Blob([bytes], { type: 'application/octet-stream' }), `value.${extension ?? 'bin'}`)),
  ];
}

/**
 * Calls `show` with the row of `element` when that first becomes visible, unless no ancestor names a row.
 * @param {Element} element @param {(row: RowParameters) => void} show
 */
function showWhenVisible(element, show) {
  const observer = new IntersectionObserver((entries) => {
    if (!entries.some(({ isIntersecting }) => isIntersecting)) return;
    observer.disconnect();
    const encodedRow = element.closest('[data-row]')?.getAttribute('data-row');
    if (encodedRow) show(JSON.parse(encodedRow));
  });
  observer.observe(element);
}

/** Returns the attribute of an element whose values all belong to one row. @param {RowParameters} row */
export function getRowAttribute(row) {
  return { 'data-row': JSON.stringify(row) };
}

/** @param {string} text */
export function isLazyReference(text) {
  return referencePattern.test(text);
}

/** Returns nothing unless `text` is the reference of a lazy value. @param {string} text @param {RowParameters} row */
export async function loadLazyContent(text, row) {
  const [, kind, , hash] = referencePattern.exec(text) ?? [];
  if (!hash) return null;
  const bytes = await loadLazyValue(hash, row);
  return kind === 'text' ? createElement('bdi', 'value', new TextDecoder().decode(bytes)) : renderBytes(bytes);
}

/** Returns nothing unless `text` is the reference of a lazy value. @param {string} text */
export function renderLazyValue(text) {
  const [, kind, byteCount, hash] = referencePattern.exec(text) ?? [];
  if (!hash) return null;
  const preview = createElement('span', 'preview');
  const container = createElement('span', 'stored-content',
    createElement('span', { class: 'placeholder', title: text }, `${kind === 'text' ? 'Text' : 'File'} of ${formatBytes(Number(byteCount))}, ${hash.slice(0, 8)}`), preview);
  showWhenVisible(container, async (row) => {
    // A user's text can have the form of a reference.
    if (!await hasLazyValue(hash, row)) return container.replaceWith(createElement('bdi', 'value', text));
    const button = renderButton('Show', showContent);
    async function showContent() {
      await loadInto(preview, () => {
        button.remove();
        return loadLazyContent(text, row).catch((error) => {
          container.append(button);
          throw error;
        });
      }, 'Fetching…');
    }
    container.append(button);
    if (kind === 'text' || Number(byteCount) > maxAutomaticBytes || container.closest('.column-changes')) return;
    lastFetch = lastFetch.then(() => (button.isConnected ? showContent() : undefined));
  });
  return container;
}

/** Returns nothing unless `text` is a binary string that starts like an image. @param {string} text @param {Content} description */
export function renderInlineImage(text, description) {
  if (!findImageExtension(text)) return null;
  const preview = createElement('span', 'preview');
  const container = createElement('span', 'stored-content', description, preview);
  showWhenVisible(container, () => loadInto(preview, () =>
    renderBytes(Uint8Array.from({ length: text.length / 2 - 1 }, (_, index) => parseInt(text.slice(2 * index + 2, 2 * index + 4), 16)))));
  return container;
}
