/**
 * Why the store fails or refuses a change. A refusal stores nothing, and a failure stores all or
 * nothing.
 */
package org.muster.store.errors;
