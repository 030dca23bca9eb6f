/**
 * How a site hides its own hosts from those who query it. {@link
 * org.muster.core.masking.Pseudonyms} says what each address, network and text is shown as. The
 * engine applies it to every row before a plan sees that row.
 */
package org.muster.core.masking;
