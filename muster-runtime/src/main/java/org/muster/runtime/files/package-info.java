/** The real disk: whole files that are replaced atomically and survive a loss of power. */
package org.muster.runtime.files;
