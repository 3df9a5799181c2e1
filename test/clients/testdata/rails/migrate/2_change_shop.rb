class ChangeShop < ActiveRecord::Migration[6.1]
  def change
    add_index :orders, :payment, unique: true
    add_index :orders, %i[customer_id created_at], order: { created_at: :desc }
    rename_column :orders, :payment, :payment_reference
    add_column :orders, :total, :decimal, precision: 10, scale: 2, null: false, default: 0, after: :customer_id
    add_reference :orders, :origin, polymorphic: true
    change_column_null :orders, :state, false, 0
    change_column_default :orders, :state, from: nil, to: 0
    change_column_null :orders, :customer_id, true
    change_table_comment :orders, from: nil, to: "One for each checkout"
    rename_table :items, :line_items
    remove_column :customers, :fax, :string
    change_table :products, bulk: true do |t|
      t.string :sku
      t.text :description
      t.index :sku, unique: true
    end
    up_only { change_column :products, :title, :string, limit: 200, null: false }
  end
end
