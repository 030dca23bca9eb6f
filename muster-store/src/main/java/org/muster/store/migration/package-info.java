/** Makes a new store's tables, and brings those of every earlier release up to date. */
package org.muster.store.migration;
